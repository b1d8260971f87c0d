# A reload succeeded without using a changed `validators` path

- **Found by** a model tester.
- **Symptom:** After a move by a new list file, the reload reported no removal, and 16 of 16 validators attested on both nodes.
- **Cause:** The reload validated the new path, and read the one of the start. So it did for `beacon-headers-file`.
- **Fix:** A reload reads both from the paths that the settings now name.
- **Cost:** A changed path can no longer be held back for the next restart.
- **Test:** `TestReloadReadsTheListAtAChangedPath` in `cmd/dutyd`.
