# A start applied the list of a signer that was loading its keys

- **Found by** a model tester, on real processes.
- **Symptom:** It removed 24 of 64 validators, which returned with the fence of an addition.
- **Cause:** A start read the list once.
- **Fix:** A URL's list that is shorter than the stored one waits for the next poll, a second later, to read the same.
- **Cost:** After a downtime, such a start fires a second later.
- **Test:** `TestStartAfterADowntimeTakesWhatTheURLLists` in `internal/daemon`.
