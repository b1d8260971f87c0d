# The status called a reboot safe after the data directory was deleted

- **Found by** a model tester.
- **Symptom:** `reboot_cost` was empty, and the reboot cost the rest of the epoch's attestations.
- **Cause:** The status looked only at the lock. A start that finds a gap in the epoch's records ignores the lock.
- **Fix:** The store notes the last slot that a changed directory lacks, and the status names that cost until the epoch ends.
- **Cost:** None.
- **Test:** `TestRebootIsNotSafeInTheEpochOfADeletedDirectory` in `scheduler`.
