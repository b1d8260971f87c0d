# The release of a killed handover answered a later move

- **Found by** a model tester, on real processes.
- **Symptom:** Two epochs after a killed move of a cluster, a move of that cluster's new validators exited 0. It had moved the first ones, which a third node fired, and left the selected ones with the old node.
- **Cause:** A release was found by its ticket alone, and never expired.
- **Fix:** It answers only the same selection, while that has no validator in use, and for one epoch's duration. A new release replaces it once its last receipt has expired.
- **Cost:** A later rerun is refused, and step 4 then fences the slot in progress as well as the epoch.
- **Test:** `TestReleaseDoesNotAnswerALaterMoveOfItsCluster` and `TestReleaseExpiresAfterAnEpoch` in `internal/handover`. The second case of `TestRepeatedAnswerCoversWhatAThirdNodeHasFired` now repeats within that epoch's duration, because the second test covers a later repetition.
