# Open: two losses around the epoch lock

Model testers and the seeds found them. Each has an expected failure in `internal/actor/lock_internal_test.go`. The node reports both as not ready.

## An attestation that moves to an earlier slot of a locked epoch

- **Symptom:** Every operator with the lock misses it as `epoch_locked`. [A later slot](lock-bars-later-attestations.md) fires.
- **Cause:** A node restarts without its marker in slot 5, and its lock names slot 7. Either the host has rebooted, and P5 needs the attestation. Or its store is a backup, and the lost process attested in slot 3 under a root that has been reverted since. Both give the same inputs, so either the reboot or the move to slot 3 must cost the attestation.
- **Tried:** Permitting the earlier slot attests twice in the exhaustive search and in `TestLockBindsAProcessWithACompleteHistory`. Without any lock, each reboot loses the rest of its epoch. Reboots are routine, and a reorg of a justified epoch is not.

## A corrupt locked set after a change of the list

- **Symptom:** A start that finds the locked set corrupt loses the epoch's attestations, if the list has changed since that set's fetch.
- **Cause:** The lock holds only the set's digest, which covers the validators of the fetch. A new fetch has other validators.
- **Fix:** [A copy of the set](locked-set-lacks-its-copy.md) is saved with it, and a start reads it if the set is corrupt. It costs one more file per epoch, and leaves the lock's rule unchanged.
- **Open:** Both files are corrupt, or the set is and a disk fault has prevented the copy.
- **Rejected:** Accepting any set of the same root, because a root does not determine the rows that an upstream returns. A second lock after each change of the list, which adds stored state to the rule against slashing.
