# An unconfirmed event lost its reason on replay

- **Found by** a model tester.
- **Symptom:** With `--commit-lead`, a restart delivered an event as `unconfirmed` with `history_unknown`. A replay had the same ID without a reason.
- **Cause:** The start set the reason only in memory.
- **Fix:** It is stored as the record's outcome.
- **Cost:** None.
- **Test:** `TestRecoveredRecordThatWasSavedAheadIsStoredWithItsReason` in `internal/actor`.
