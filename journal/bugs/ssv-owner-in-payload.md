# An SSV file with `ownerAddress` in `payload` was refused

- **Found by** a model tester.
- **Symptom:** The load failed for a file with one share.
- **Cause:** Only `data.ownerAddress` was read.
- **Fix:** Either is.
- **Cost:** None.
- **Test:** `TestSampleFilesOfOtherToolsLoad` in `internal/validatorfile`.
