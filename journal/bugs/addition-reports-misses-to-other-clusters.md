# An unresolved addition reported misses to other clusters

- **Found by** a model tester.
- **Symptom:** While an added validator's lookup and fetch outlasted a deadline, another cluster's subscriber received a `missed` event without validators. Its own duties fired.
- **Cause:** A record of unknown duties has no rows, and so had no cluster.
- **Fix:** If a set is in use, the record lists the clusters with an unresolved validator, and the `cluster` filters of streams and records apply that list. It is a trailing field, which 0.2.0 skips.
- **Rejected:** Dropping the event if the cluster's query is resolved at the delivery, which would hide real misses from every late reader. The first guess, that the list needs a new store format, was wrong.
- **Second fix:** The bound of 256 clusters applied to the live event too. Only the stored record has it now, which costs a sort per event (`TestUnresolvedAdditionToManyClustersReportsNoMissToOthers`).
- **Open:** Beyond 256 clusters, the stored record lists none, and its replay reaches all. With 10,000 clusters, a lookup that keeps failing would write 3 GB a day.
- **Cost:** 8 bytes per cluster in each such record.
- **Test:** `TestUnresolvedAdditionReportsNoMissToOtherClusters`, `TestStoredMissOfAnUnresolvedAdditionConcernsOnlyItsCluster` and the expected failure before it, in `scheduler`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
