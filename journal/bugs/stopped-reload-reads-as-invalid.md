# A reload during the stop answered 422

- **Found by** a model tester, on real processes.
- **Symptom:** A reload that SIGTERM interrupted had the status of an invalid list, and was logged as failed.
- **Cause:** Every error of a reload became 422.
- **Fix:** It returns `scheduler.ErrStopped`, which becomes 503.
- **Cost:** None.
- **Test:** `TestReloadDuringTheStopIsNoInvalidInput` in `internal/httpapi`.
