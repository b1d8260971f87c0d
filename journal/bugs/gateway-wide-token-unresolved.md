# A gateway resolved no query of a token with many clusters

- **Found by** the project's own measurements.
- **Symptom:** With a token of about 10,000 clusters or more, every query for a validator was `unresolved`, and 5,000 of them a second saturated the gateway.
- **Cause:** Each query carried all of the token's clusters to each replica, which took milliseconds to parse them, or refused over 10,000.
- **Fix:** The gateway asks without a filter, a node names the validator's cluster, and only answers with one of the token's clusters count. See [the fan-out](../gateway-fan-out.md#a-token-with-many-clusters).
- **Cost:** From nine clusters on, a foreign validator, or a replica of 0.4.0, takes a second round trip.
- **Limit:** With over 10,000 clusters, a foreign validator and a whole slot are still `unresolved`.
- **Tests:** `TestQueryWithManyClustersIsAnsweredAsIfItWereFiltered` in `gateway`, and `TestClusterIsNamedOnlyOnRequestAndInsideTheToken` in `internal/httpapi`.
