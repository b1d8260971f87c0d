# A start on a read-only volume exited

- **Found by** a model tester. Release 0.1.0 went on.
- **Symptom:** No slots, queries or alert of a failing store, although every record was readable.
- **Cause:** The lock file for NFS was opened for writing.
- **Fix:** On a read-only volume it is opened for reading, or left out if it is missing. The directory's own lock still excludes other processes of this host.
- **Regression:** A model tester mounted the volume again, writable, and nothing fired: the inode was the same, and the descriptor stayed on the old mount. A path that has become writable now counts as a changed directory, which also takes the lock file.
- **Cost:** A sandbox that forbids writes to an existing `data-dir` now shows as `store_error` instead of a failed start. NFS refuses this lock, so a read-only NFS mount still ends the start.
- **Test:** `TestStoreOpensOnAReadOnlyVolume` in `internal/store`, which needs the right to mount.
