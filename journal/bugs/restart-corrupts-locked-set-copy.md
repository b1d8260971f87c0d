# A restart after a removal overwrote the locked set's copy

- **Found by** a model tester.
- **Symptom:** One flipped bit in the set then cost 65 of 65 attestations.
- **Cause:** A loaded set lacks the removed validators' rows, and was written under the original digest.
- **Fix:** A copy is written only if its content has that digest.
- **Cost:** None.
- **Test:** `TestCorruptLockedSetCostsNoAttestationAfterARemoval` in `internal/actor`, which now restarts before the corruption.
- **Incomplete:** A set that was loaded after a removal, and locked later, [got no copy](locked-set-lacks-its-copy.md).
