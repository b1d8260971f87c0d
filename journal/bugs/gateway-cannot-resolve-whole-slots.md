# A gateway answered `unresolved` to queries for all duties of a slot

- **Found by** model testers, and in the survey of limits.
- **Symptom:** With 1,000,000 validators, 24 of 24 single queries were `unresolved`. With fewer, each third concurrent one was.
- **Cause:** Each query transferred and decoded the set three times, 8 MB each, within 30 ms. A semaphore of two protected the votes from that.
- **Fix:** A node tags a large answer with its hash. The gateway decodes each tag once, sends conditional requests, and fetches the next slot ahead.
  See [the decision](../gateway-queries.md).
- **Cost:** Up to 30 MB at a gateway, 3 ms at a node for each set that a gateway asks for, and one transfer that may never be used.
- **Not fixed:** With 1,000,000 validators, the first query of a series is still `unresolved`, as is the first after a reorg.
- **Tests:** `TestConcurrentQueriesForASlotShareItsTransfers` and `TestSetThatExceedsTheTimeoutServesLaterQueries` in `gateway`.
