# A node without duties kept every epoch lock

- **Found by** a model tester.
- **Symptom:** While all validators waited for their activation, the store gained a lock and a set file per epoch, whatever the retention.
- **Cause:** Locks and fences expired by the newest epoch among a commit's events, and there were none.
- **Fix:** The epochs of the commit's locks count too. A lock is written only in an epoch that has certainly begun.
- **Cost:** None. A store that has grown recovers at its next lock.
- **Test:** `TestLocksExpireOnANodeWithoutDuties` in `internal/actor`.
