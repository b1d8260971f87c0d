# A failed reload changed the polled path

- **Found by** a model tester, on real processes.
- **Symptom:** After a reload with a mistyped `validators`, the polls read that path, so removals from the real list never applied.
- **Cause:** The polls took their source from the last settings that a reload had read.
- **Fix:** The loader owns the source, and replaces it under the scheduler's lock on loads, once the new list has been read.
- **Cost:** None.
- **Test:** `TestOnlyASuccessfulReloadChangesThePolledPath` in `internal/daemon`.
