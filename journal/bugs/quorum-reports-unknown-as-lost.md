# `dutyd quorum` listed duties that had a quorum as certainly lost

- **Found by** three model testers.
- **Symptom:** After a restore, a lost disk or read errors, hundreds of duties had `certain: true`.
- **Cause:** An operator counted as not having fired unless its whole stream was unread. Slot events, which carry `no_record` and `store_error`, were discarded.
- **Fix:** An operator's part is unknown in such a slot, and for a duty that is `unconfirmed` or `history_unknown`.
- **Cost:** Duties that a fence barred are listed as `unknown`, because the report cannot tell that fence from a restore.
- **Test:** `TestDutiesWithoutQuorum` and `TestSlotWithoutRecordsMakesALossUncertain` in `internal/inspect`.
