# A start exited in a loop while its list was unavailable

- **Found by** a model tester, on real processes.
- **Symptom:** After a handover, each start exited while the list's URL answered 503. A first start never succeeded if the URL was the Keymanager API of a client that waited for dutyd's genesis.
- **Cause:** The loader selected the stored list by its digest, which a handover sets to zero. Without a stored list, each error ended the process.
- **Fix:** The loader returns `ErrListUnavailable`, and the actor decides what the stored list, if any, may do. The node runs and polls.
- **Cost:** Validators that arrive after a first start are fenced as additions.
- **Test:** `TestStartWithoutADowntimeFiresTheStoredListOfAHandover` and `TestStartWithoutAnyListAnswersUnresolved` in `internal/handover`, and `TestPollAppliesOnlyACompleteResponseOfASigner` in `internal/daemon`.
