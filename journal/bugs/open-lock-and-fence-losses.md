# Open: five losses around the epoch lock and list changes

- **Found by** model testers and the seeds.
- **Symptom:** (1) A reorg of a locked epoch costs every operator the moved attestations. (2) Behind a balancer, the lock can name a fork's set. (3) A corrupt locked set costs the epoch's attestations if the list has changed. (4) A stop before a removal is stored fences all validators. (5) A validator that is added one round trip before a deadline has no `missed` event in that slot.
- **Cause:** (1) A backup with the lock is exempt from the fence, so the store must attest nowhere else: lock A, back up, attest under B, restore, attest under A. (2) A checkpoint response names no root. (3) The digest covers the validators of the fetch. (4) The emptied marker names no validator, so that it needs no free space. (5) Its duties are still unknown, and an `unresolved` event would raise a false alert.
- **Fix:** None. The node now reports the first four as not ready.
- **Tried:** Nothing was built. Relaxing the lock in (1) has that counterexample in the restart model, and repairing it by root in (3) is unsafe, because a root does not determine the rows that an upstream returns.
- **Test:** Expected failures in `internal/actor/lock_internal_test.go` and `internal/core/known_firing_bugs_test.go`.
