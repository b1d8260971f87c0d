# An addition made the other clusters' epoch notices `unresolved`

- **Found by** a model tester.
- **Symptom:** A subscriber of one cluster received `unresolved` while a validator of another was looked up, although its queries were answered.
- **Cause:** The notice described the set for all validators.
- **Fix:** While a set is being fetched, a cluster's notice follows that cluster's query.
- **Cost:** One query per such notice and subscriber.
- **Test:** `TestAdditionLeavesTheEpochNoticesOfOtherClustersResolved` in `scheduler`.
- **Regression:** A second model tester crashed the daemon with such a subscription before genesis, where the notices had no query function (`TestClusterReceivesEpochNoticesBeforeGenesis`).
- **Open:** If two clusters have additions, the first to resolve can keep its `unresolved` notice until the second has. A subscriber has no state of its own to compare with. It has no test of its own.
