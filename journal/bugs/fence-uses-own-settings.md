# A fence assumed that the other process had this one's offsets and `max-drift`

- **Found by** a model tester.
- **Symptom:** Attestations and sync messages fired twice after a handover to a node with a later offset or a smaller `max-drift`.
- **Cause:** The fence was compared with this process's due times.
- **Fix:** A fence bars whole slots. Any process fires only in a slot that has certainly begun, so neither setting has to be stored. The wait for an incarnation no longer subtracts this process's `max-drift` from a stored fence.
- **Cost:** A fenced start or an addition loses the later duties of its last slot too.
- **Test:** `TestStandbyWithAnEarlierOffsetIsNotRepeated` and `TestFenceCoversAnEarlierOffset` in `internal/actor`.
