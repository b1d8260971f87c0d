# The epoch lock named a set that the store had deleted

- **Found by** a model tester.
- **Symptom:** After a stalled sync and an addition, a plain restart lost the epoch's attestations.
- **Cause:** The lock waited for the new list, and saving that list deleted the lock's set.
- **Fix:** A lock that no commit has carried is dropped with its set, and created again. One that a failed commit has carried stays, and the store keeps its set.
- **Cost:** Such a lock is confirmed later, and a reboot until then loses the epoch's attestations.
- **Test:** `TestLockThatWaitsForAnAdditionNamesAStoredSet` in `internal/actor`.
