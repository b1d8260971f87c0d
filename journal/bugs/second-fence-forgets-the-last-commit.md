# A second fence on a slow clock did not cover the last commit

- **Found by** a model, and confirmed by [the search](open-fence-limits.md#the-search). No run has shown it.
- **Symptom:** A validator attests in slot 0, and the epoch is locked with slot 1 for it. The host reboots with a clock in the previous epoch. The record is corrupted, the process restarts, and the validator attests again.
- **Cause:** The reboot's fence covered the last commit, but the lock exempted it from the epoch. That process's commits then lowered the store's time, so the corruption's fence barred only the previous epoch.
- **Fix:** The fence of a history loss also covers the epochs of the stored global fences, within the same bound. Both floors now apply to a gap that is found only when the history is read.
- **Cost:** None with clocks inside `max-drift`, where such a stored fence bars that epoch itself.
- **Test:** `TestSecondFenceOfASlowClockCoversTheEpochOfTheFirst` in `internal/actor`.
