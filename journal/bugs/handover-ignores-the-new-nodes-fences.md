# A handover reported no fence although the new node had one

- **Found by** a model tester, on real processes.
- **Symptom:** The new node had listed the validators earlier in the epoch. The command exited 0 with `fenced_count` 0, and their attestations were lost.
- **Cause:** The checks saw only fences of all validators, and the result counted only the receipt's.
- **Fix:** The new node checks a draft against its fences before the release. The result comes from all of its fences, read in the step that installs the list. That also covers a reorg between the two nodes' steps.
- **Cost:** Such a move waits for the epoch's end.
- **Test:** `TestNewNodeWithAFenceOfTheValidatorsIsRefused` and `TestResultCountsAFenceThatArisesAfterTheCheck` in `internal/handover`.
