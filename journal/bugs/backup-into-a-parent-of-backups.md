# `backup` wrote into a directory that had only subdirectories

- **Found by** a model tester.
- **Symptom:** With the parent of earlier backups as `--output-dir`, the command exited 0 and put its files beside them.
- **Cause:** The listing omitted directories.
- **Fix:** The check lists every entry. It accepts `lock`, which a failed backup leaves, and the `lost+found` of an empty volume.
- **Cost:** None.
- **Test:** `TestBackupRefusesAnOutputDirectoryWithASubdirectory` in `internal/store`.
