# A rejected pending validator removed the sync duties of an exited one

- **Found by** a model tester.
- **Symptom:** All 36 sync duties of an exited committee member were `not_assigned`. The isolation of rejected validators had introduced this.
- **Cause:** All inactive validators were skipped together.
- **Fix:** Exited and pending validators are separate groups.
- **Cost:** Up to four more requests per set.
- **Test:** `TestRejectedPendingValidatorDoesNotExcludeAnExitedOne` in `internal/adapter`.
