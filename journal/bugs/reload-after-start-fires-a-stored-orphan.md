# A reload just after a start let a stored orphan fire

- **Found by** a model tester.
- **Symptom:** 17 orphaned duties fired at their deadline, beside a hung first upstream.
- **Cause:** The reload forgot that this process had not confirmed the root.
- **Fix:** It keeps that.
- **Cost:** None.
- **Test:** `reload_just_after_a_start_does_not_confirm_a_stored_root` in `internal/core/testdata/undecidable.txt`.
