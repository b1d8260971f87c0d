# Invalid directory settings exited with 1, so systemd restarted forever

- **Found by** a model tester.
- **Symptom:** A runtime directory inside the data directory, or a data directory that is a file, exited with 1.
- **Cause:** Every error of opening the store counted as transient.
- **Fix:** Those two exit with 78.
- **Cost:** None.
- **Test:** `TestServiceStartsOnlyWithValidSettings` in `cmd/dutyd`.
