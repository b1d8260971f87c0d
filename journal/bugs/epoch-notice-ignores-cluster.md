# An addition made the other clusters' epoch notices `unresolved`

- **Found by** a model tester.
- **Symptom:** A subscriber of one cluster received `unresolved` while a validator of another was looked up, although its queries were answered.
- **Cause:** The notice described the set for all validators.
- **Fix:** While a set is being fetched, a cluster's notice follows that cluster's query.
- **Cost:** One query per such notice and subscriber.
- **Test:** `TestAdditionLeavesTheEpochNoticesOfOtherClustersResolved` in `scheduler`.
- **Regression:** A second model tester crashed the daemon with such a subscription before genesis, where the notices had no query function (`TestClusterReceivesEpochNoticesBeforeGenesis`).
  That tester also showed that a cluster got no new notice when its own addition resolved first, or an unresolved validator moved to it. While a fence lasts, each change of an answer now repeats such notices (`TestMoveOfAnUnresolvedValidatorCausesAnEpochNotice`).
