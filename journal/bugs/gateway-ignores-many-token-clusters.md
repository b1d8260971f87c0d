# A gateway did not check the tokens of over 10,000 clusters

- **Found by** a model developer, in a profile of a gateway's reloads.
- **Symptom:** Each reload spent seconds of CPU on a request for the validators of 400,000 clusters.
- **Cause:** The filter named every cluster of the access file, and a replica accepts 10,000. So no cluster could be reported as unlisted.
- **Fix:** More clusters are compared with the whole list.
- **Cost:** Such a reload reads that list from each replica, for at most 2 s.
- **Test:** `TestMoreClustersThanAReplicaAcceptsAreCompared` in `daemon`.
