# One cluster's unknown duties reached every cluster at a gateway

- **Found by** a model tester, on real processes.
- **Symptom:** A cluster that lost nothing received `missed` events without validators.
- **Cause:** A replica's stream did not say which clusters such an event concerns.
- **Fix:** It has `unresolved_cluster_keys`, limited to the subscriber's filter, and the gateway decides for each cluster. It is a new key, because a gateway of 0.4.0 drops an event whose `cluster_keys` are not parallel to its validators.
- **Cost:** None.
- **Test:** `TestUnknownDutiesReachOnlyTheClustersThatTwoReplicasLack` and `TestUnresolvedClusterKeysAreThoseOfTheFilter`.
