# A gateway's queries waited up to 0.5 s for busy replicas

- **Found by** a model tester, and the benchmarks.
- **Symptom:** With spare CPU, the last of 12 large selections took 60 ms, and a query beside saturated replicas up to 0.5 s.
- **Cause:** The wait for a permit or for room in a window was 0.5 s, because early refusals were expected to bring back the collapse.
- **Fix:** That wait is 10 ms. A request that only the gateway's own delay has kept unsent still has 0.5 s. [The
  journal](../gateway-fan-out.md#the-wait-for-a-full-window) has the runs.
- **Cost:** Such a query is `unresolved` where it had a late answer: 8 of those 12, and 0.3% of the queries of 3,000 connections.
  Bursts lose more. With 1,250 connections at once and all processes on four cores, 3% were `unresolved` beside local replicas, 9% at 12 ms and
  28% at 20 ms, where 0%, 0.1% and 7% had been. A burst on open connections took 50 to 140 ms. The Go client's 64 connections lost none.
- **Test:** `TestSaturatedServerDelaysNoRequestBeyond50Milliseconds`, and the test of 12 large selections in `gateway/set_copies_test.go`.
