# A gateway asked for one large set at a time

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** With replicas 10 ms away, an idle gateway on two cores answered the last of eight tenants of 300 clusters after 117 ms. Before the
  [classes of work](../overload-classes.md) it took 32, and with the fix 42, all on a busy machine. Thirty took 398, and now 118.
- **Cause:** The queue of large sets has one worker on two cores. A node's task computes, but a gateway's held that worker for a round trip.
- **Fix:** At a gateway, a `FlowLimiter` admits four queries of up to 1,024 clusters for each token and route. Only their start and their encoding take the worker.
  More shared workers were not built: with four, tenants still wait for each other, and with more, one tenant fills the gateway's FIFO queue of large sets.
- **What failed:** Without the bound on clusters, four queries for 10,000 timed out behind each other at the replicas. In `flood-gateway-400k`, the phase
  `tenant` had 1.5 resolved answers a second instead of 144.
- **Cost:** Another token's large set can wait behind four queries of a flood instead of one. Queries for over 1,024 clusters still take a round trip each.
- **Test:** `TestGatewayAsksForTheSetsOfEachTokenConcurrently`
