# A subscriber that repeated `Next` after a read error used a core

- **Found by** a model tester.
- **Symptom:** 73,289 errors in one slot.
- **Cause:** Only the HTTP server delayed its retries.
- **Fix:** The cursor waits 50 ms before it repeats a failed read.
- **Cost:** None.
- **Test:** `TestRepeatedReadOfAFailingDiskIsDelayed` in `internal/eventlog`.
