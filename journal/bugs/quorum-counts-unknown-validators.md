# `dutyd quorum` counted operators that did not know the cluster's validators

- **Found by** a model tester.
- **Symptom:** Two operators listed key shares, and the cluster was `healthy` without any quorum.
- **Cause:** Any listed validator made an operator available.
- **Fix:** The margin is that of the active validator which the fewest operators know.
- **Cost:** None.
- **Test:** `TestMarginCountsOnlyOperatorsThatKnowTheValidator` in `internal/inspect`.
