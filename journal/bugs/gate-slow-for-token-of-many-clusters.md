# The gate lost attestations of a token with many clusters

- **Found by** a model tester.
- **Symptom:** With a token of 10,000 clusters, 243 of a slot's 1,257 attestations were published, and another token's queries took up to 150 ms.
- **Cause:** Each gated request hashed every cluster ID for its subscription, and collected every cluster's duties five times or more.
- **Fix:** Above 64 clusters, a client's requests share the slot's duties for as long as the snapshot lasts, and skip other clusters' events instead of filtering the subscription.
  All 1,257 are now published in 0.8 s, as without a scope, and the queries take at most 10 ms.
- **Cost:** One slot's duties in memory for each such client and duty type.
- **Test:** `scope_duties_test.go` in `internal/beaconapi`. An attester's two requests allocated 27 MB, and may now allocate 0.5 MB.
