# A validator that was removed and added before `Run` was not fenced

- **Found by** a model tester.
- **Symptom:** 70 of 512 such validators attested in the same epoch.
- **Cause:** The start compared only the last list with the stored one.
- **Fix:** If a call before `Run` adds validators after another has removed some, the start fences the removed ones.
- **Cost:** None.
- **Test:** `TestValidatorThatIsRemovedAndAddedBeforeRunIsFenced` in `scheduler`.
