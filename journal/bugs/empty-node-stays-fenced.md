# A node without validators stayed fenced for an epoch

- **Found by** a model tester, on the real programs.
- **Symptom:** An epoch began between `dutyd init` and the first start of a node with an empty list. It was not ready, and a handover refused it, until that epoch ended. A restart across an epoch's start had the same effect.
- **Cause:** Only an attester set confirms the permitted root, and such a node fetches none.
- **Fix:** A downtime has no fence if the stored list and the list in use are both empty. Each later validator gets the fence of its addition or handover.
- **Cost:** None.
- **Test:** `TestNodeWithoutValidatorsIsReadyAfterADowntimeAcrossAnEpochStart` in `internal/actor`.
