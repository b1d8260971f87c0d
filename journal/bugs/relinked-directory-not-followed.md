# A new target of the data directory's symbolic link was ignored

- **Found by** a model tester.
- **Symptom:** The node recreated the deleted old target, and 55 of 55 later firings were absent from `--data-dir`.
- **Cause:** The path was resolved once, at the start.
- **Fix:** Only the markers' names use the resolved path.
- **Regression:** A model tester deleted the target and kept the link, and the directory was never created again. A dangling link now recreates the last target (`TestDeletedTargetOfASymbolicLinkIsCreated`).
- **Cost:** The next start finds no marker for the new target, and is fenced as after a reboot. Moving the marker alone would hide the record of removals, which has the same key.
- **Test:** `TestNewTargetOfASymbolicLinkIsAdopted` in `internal/store`.
