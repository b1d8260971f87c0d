# A gateway asked for one large set at a time

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** With replicas 10 ms away, an idle gateway on two cores answered the last of eight tenants of 300 clusters after 117 ms. Before the
  [classes of work](../overload-classes.md) it took 32, and with the fix 46, all on a busy machine.
- **Cause:** The queue of large sets has one worker on two cores. A node's task computes, but a gateway's held that worker for a round trip.
- **Fix:** At a gateway, a `FlowLimiter` admits four such queries of each token and route. Only their start and their encoding take the worker.
  More shared workers were not built: with four, tenants still wait for each other, and with more, one tenant fills the gateway's FIFO queue of large sets.
- **Cost:** Another token's large set can wait behind four queries of a flood instead of one.
- **Test:** `TestGatewayAsksForTheSetsOfEachTokenConcurrently`
