# A second run called an interrupted move finished

- **Found by** a model tester, on real processes.
- **Symptom:** The new node had one validator of the cluster. After a kill, the second run printed that nothing was moved, and the others stayed with neither node.
- **Cause:** The command concluded that from the two lists.
- **Fix:** It asks the old node for a pending release first.
- **Cost:** None.
- **Test:** `TestSecondRunContinuesAMoveOfAClusterThatTheNewNodeHasInPart` in `internal/handover`.
