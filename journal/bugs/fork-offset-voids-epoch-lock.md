# A changed attester offset voided the epoch lock

- **Found by** a model tester.
- **Symptom:** Learning of Gloas inside its first epoch, or a restart with another offset, barred the epoch's remaining attestations.
- **Cause:** The lock named instants, because a fence ended at a due time.
- **Fix:** Fences bar whole slots, so the lock only has to name slots. The restart model is safe without the offset (7.5 million states).
- **Test:** `TestChangedOffsetUnderALockCostsNoAttestation` and `TestFenceCoversAnEarlierOffset` in `internal/actor`.
