# explain reported a gateway's rebuild instead of what it had delivered

- **Found by** model testers.
- **Symptom:** A gateway said `in_time` for duties that it had sent as `missed`, and for fenced ones. It said `included` for the blocks of one replica's fork. A node said `not_delivered` for a cluster that a stream's token had gained, and "no record" for the public key of a moved validator.
- **Cause:** A gateway rebuilds an ended slot from votes, and a subscriber's run covered the whole slot. Only the replicas that named a duty voted on it. A run kept its first clusters. Records hold no keys.
- **Fix:** A gateway remembers its firings of each slot that also had a miss. A replica that does not name a duty counts against its outcome. A change of clusters starts a run. The error for an unlisted key asks for the index.
- **Cost:** Up to 8 MiB in a gateway. Beyond that, older slots read `unknown (pruned)`.
- **Test:** `TestGatewayHasDeliveredOnlyWhatItHasFired` and `TestClusterThatATokenGainsIsDeliveredFromThenOn` in `internal/deliveries`; `TestMostReplicasDecideTheChainOutcome` in `internal/explain`.
