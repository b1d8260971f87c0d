# One tenant's whole slots cost every tenant's duties

- **Found by** a model tester.
- **Symptom:** 64 connections that loop on a slot's duties, with a token for 5,000 clusters, made a node miss up to half of all duties.
- **Cause:** The set of several clusters was collected and encoded for each request, in 10 ms, at the priority of the actor. Forms of 10,000 clusters, `/v1/upcoming` and the streams of many clusters had the same mistake.
- **Fix:** That work runs in background queues, in which tokens take turns. Equal waiting requests share one answer, which is computed after the last of them has arrived. See [the classes of work](../overload-classes.md).
- **Cost:** A token with 64 different large requests waiting gets 503 for a further one.
- **Test:** `TestTenantSetsAreBoundedAndShared`, `TestStreamOfManyClustersIsNotEncodedByTheDispatcher`, `TestOneTokenCannotExhaustTheExplanations`.
