# Validators that a handover had brought back still counted as released

- **Found by** a model tester, on real processes. The stored names of released validators had introduced it.
- **Symptom:** A cluster that was listed by public key moved away and back. Its node restarted before step 4, and neither a poll nor a start added it afterwards. No node fired it until a reload.
- **Cause:** An acceptance names validators by index, and only the names in the resulting list were deleted. The model has one name per validator, so it could not show this.
- **Fix:** An acceptance deletes both names of each validator of its receipt.
- **Cost:** None.
- **Test:** `TestAcceptanceEndsTheReleaseOfBothNames` in `internal/handover`.
