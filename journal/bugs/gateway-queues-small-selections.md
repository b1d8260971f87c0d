# At a gateway, small queries for over 64 clusters took a round trip for each four

- **Found by** a model tester.
- **Symptom:** With replicas 16 ms away, the last of 40 concurrent queries for 65 clusters took 216 ms at an idle gateway. It had taken 35 ms before the copies.
- **Cause:** The count of clusters alone sent a query to the copies, which admit four selections at once. Each answer had only about 32 rows.
- **Fix:** Up to 256 clusters use the pipelines until an answer is large: 34 ms. The table of large selections now holds a hash of the parameters.
- **Failed:** With a limit of 1,024, 40 queries for 500 clusters still took 207 ms instead of 259, on a busy host. A node also queues those behind long tasks, which would block the pipeline.
- **Not fixed:** Larger selections still waited, [until later](gateway-queries-wait-beyond-their-bound.md): 92 ms for 12 queries of 300 clusters.
  Before the copies they took 34 ms, and a fifth were `unresolved`. [Looser bounds cost duties](../gateway-fan-out.md#large-answers).
- **Test:** `TestSmallSetOfManyClustersNeedsNoCopy` in `gateway`.
