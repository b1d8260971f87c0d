# A saved record was voided as `reorg` while no root was in use

- **Found by** a model that reviewed the code.
- **Symptom:** A duty was spent and reported with a reorg that had not happened.
- **Cause:** Only a recovered record waited for a root.
- **Fix:** Every record waits, until its deadline.
- **Cost:** Later events of the slot can wait behind that record.
- **Test:** `TestRecordWaitsWhileNoRootIsInUse` in `internal/actor`.
