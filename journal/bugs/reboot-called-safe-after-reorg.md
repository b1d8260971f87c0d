# The status called a reboot safe after a reorg of the locked epoch

- **Found by** a model tester.
- **Symptom:** That reboot cost 70 attestations that a node without it fired.
- **Cause:** `reboot_cost` required only a confirmed lock. After a fence, the lock bars each attestation that it names in an earlier slot.
- **Fix:** A lock whose set is replaced or damaged is a cost.
- **Cost:** None.
- **Test:** `TestRebootHasACostAfterAReorgOfALockedEpoch` in `internal/actor`.
