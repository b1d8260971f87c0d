# One slow explanation blocked a gateway's validator list

- **Found by** a model tester, on real processes.
- **Symptom:** `/v1/validators` and `dutyd quorum` took 9.5 s.
- **Cause:** Both shared a semaphore of 1, which an explanation held while the replicas read the chain.
- **Fix:** Explanations have their own bound of 8, of which one for all validators takes 5.
- **Cost:** A list and an explanation of all validators can be in memory together.
- **Test:** `TestSlowExplanationDelaysNoListAndNoOtherClustersExplanation`.
