# A new target of the data directory's symbolic link was ignored

- **Found by** a model tester.
- **Symptom:** The node recreated the deleted old target, and 55 of 55 later firings were absent from `--data-dir`.
- **Cause:** The path was resolved once, at the start.
- **Fix:** Only the markers' names use the resolved path.
- **Cost:** None. The next start finds no marker for the new target, and is fenced as after a reboot.
- **Test:** `TestNewTargetOfASymbolicLinkIsAdopted` in `internal/store`.
