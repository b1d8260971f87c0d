# A Go subscription resumed with another cluster's duties

- **Found by** model testers.
- **Symptom:** A host reused its `Clusters` slice. After dutyd restarted, the subscription of one cluster received the other's duties.
- **Cause:** The client copied every slice of the options but that one. The scheduler and the gateway copy it.
- **Fix:** The client copies it too.
- **Cost:** None.
- **Test:** `TestReconnectKeepsTheClustersOfSubscribing` in `client`.
