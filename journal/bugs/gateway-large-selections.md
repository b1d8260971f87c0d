# Queries for large clusters cost a gateway's duties and other queries

- **Found by** the benchmark `flood-gateway-400k`, after cluster queries had moved to the pipelines.
- **Symptom:** 1,000 connections that asked for 5,000 duties each cost 6 to 13% of the duties. After a first fix, 88% of other clients' queries were `unresolved`, until up to 8 s after the load.
- **Cause:** The gateway decoded each answer at the priority of the votes. It also sent a replica hundreds of requests of 15 ms each, which that served after their queries had timed out.
- **Fix:** A selection with a large response is answered from a copy. Each replica has at most four unanswered requests for those, and a connection for large answers starts with a window of 8. See [the fan-out](../gateway-fan-out.md#large-answers).
- **Cost:** Further such queries wait up to 0.5 s, and so do queries for whole slots behind them. At a round trip of 25 ms, four requests carry 160 queries a second.
- **Tests:** `TestVeryLargeClusterIsConfirmedByItsTag` and `TestUnansweredRequestsForLargeSelectionsAreBounded` in `gateway`, and `TestLengthOfALateResponseIsRecorded` in `internal/pipeline`.
