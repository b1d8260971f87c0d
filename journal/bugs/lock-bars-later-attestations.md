# The epoch lock barred every attestation that a reorg had moved

- **Found by** the audit and the soak, both run by a model.
- **Symptom:** After a reorg of a locked epoch, all operators lost the same attestations as `epoch_locked`. Release 0.1.0 lost none.
- **Cause:** The lock permitted only the slot that it names, although a later slot is as safe: whoever starts after an attestation in the later slot has its record, or a fence over the named slot.
- **Fix:** A lock permits a later slot unless a fence bars the named one. The checker no longer excuses these misses. [The exhaustive search](open-fence-limits.md#the-search) finds no second attestation, and finds one if the fence is ignored or an earlier slot is permitted.
- **Cost:** None. In seeds 0 to 399, `moved_after_lock` fell from 1,391 to 563. The rest move to an earlier slot, and [stay lost](open-lock-and-fence-losses.md).
- **Test:** `TestAttestationThatMovesToALaterSlotAfterTheLockFires`, `TestFenceOfEarlierSlotsLetsAnAttestationMoveToALaterSlot` and `TestLockPermitsNoLaterSlotAfterAFencedOne` in `internal/actor`.
