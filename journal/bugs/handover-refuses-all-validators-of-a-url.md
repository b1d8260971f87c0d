# A handover could not move the last validators of a URL

- **Found by** a model tester, on real processes.
- **Symptom:** The old node answered that its list has no validator.
- **Cause:** The check of a release used the reload's read, which refuses a URL's empty list.
- **Fix:** Only the reload refuses it. If a signer that is loading its keys lists them again later, the stored release keeps them out.
- **Cost:** None.
- **Test:** `TestPollAppliesOnlyACompleteResponseOfASigner` in `internal/daemon`.
