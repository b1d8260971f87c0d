# A commit that a power loss had torn was reported as corruption

- **Found by** the seeded simulation, in 1 of 4,000 seeds.
- **Symptom:** The start said that the store is corrupt, and was fenced although `--trust-store` was set. The manual said that such a frame is ignored.
- **Cause:** Only a marker of this boot can show that a damaged last frame was never delivered, and a power loss ends the boot. A torn frame, and a delivered one that the disk has damaged since, are then the same bytes.
- **Fix:** The message names both causes. The fence is that of every reboot since [the flag has no effect](trust-store-attests-twice.md), and a lock before the frame lifts it.
- **Cost:** None.
- **Test:** `TestLockBeforeATornCommitExemptsAfterAReboot` and `TestTornCommitIsNoLossOnlyIfTheMarkerProvesIt` in `internal/store`.
