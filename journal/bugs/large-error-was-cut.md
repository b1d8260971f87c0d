# A beacon node's large error was cut into invalid JSON

- **Found by** a model tester, from reading.
- **Symptom:** A refusal with a few thousand `failures` reached the client as its first 256 KiB of text. The gate then reported every forwarded message as failed.
- **Cause:** One limit applied to all errors, and the rest was dropped silently.
- **Fix:** A submission's error can have 16 MiB, within the memory budget. A longer error, or a read's of over 256 KiB, is replaced by a document with its status and its beginning.
- **Cost:** None measured.
- **Test:** `TestLargeErrorResponseStaysValidJSON` in `internal/beaconapi`.
