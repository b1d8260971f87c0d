# A handover to a node with a lock of format 2 lost the epoch

- **Found by** a model tester, on real processes.
- **Symptom:** In the epoch of its upgrade from 0.3.0, the new node missed each moved attestation as `epoch_locked`, and the command reported no fence.
- **Cause:** Moved validators pass a lock that has the receipt's root, and a lock of format 2 has none.
- **Fix:** The root of the lock's set stands in for it.
- **Cost:** None.
- **Test:** `TestLockOfFormat2PermitsAHandoverUnderTheRootOfItsSet` in `internal/core/firing`.
