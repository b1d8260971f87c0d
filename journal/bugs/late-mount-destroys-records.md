# A volume that was mounted after the start lost its records

- **Found by** a model tester.
- **Symptom:** All 45 earlier firings were unreadable afterwards, and nothing was logged.
- **Cause:** The lock was on a descriptor, and every other access went by path. Unknown key tables counted as unused, and a new log replaced a file of its name.
- **Fix:** Changes go through the locked descriptor, files are created exclusively, and only files that recovery listed or the process created are deleted. Maintenance compares the path with the descriptor. The next commit recovers the directory at the path, takes over its logs, and lists its own hidden ones as missing, so a start that needs them is fenced.
- **Rejected:** Exiting. It needs a supervisor, which a library host may lack, and the restart would fence another epoch.
- **Cost:** That one commit waits for the other writers, and [records of another process cause a fence](regained-directory-repeats-duties.md). Records from before the mount stay under the mount point.
- **Test:** `TestVolumeThatIsMountedLateKeepsItsRecords`, `TestVolumeOfAnotherChainIsLeftUnchanged` and `TestFilesThatAreCopiedIntoARunningStoreAreNotDeleted` in `internal/store`.
