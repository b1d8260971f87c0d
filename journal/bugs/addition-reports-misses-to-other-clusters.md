# An unresolved addition reports misses to other clusters (open)

- **Found by** a model tester.
- **Symptom:** While an added validator's lookup and fetch outlasted a deadline, another cluster's subscriber received a `missed` event without validators. Its own duties fired.
- **Cause:** A record of unknown duties has no rows, and so no cluster.
- **Fix:** None. It needs the affected clusters in the record, which is a new store format.
- **Tried:** On paper, dropping the event if the cluster's query is resolved at the delivery. That would hide real misses from every late reader.
- **Cost:** None.
- **Test:** `TestUnresolvedAdditionReportsNoMissToOtherClusters` in `scheduler` is expected to fail.
