# A gateway's queries never recovered from a stall

- **Found by** a model tester.
- **Symptom:** After a pause of 0.2 s under 2,500 cluster queries a second, nearly all queries stayed `unresolved`. With 3,000 connections in a closed loop, a gateway resolved 4 cluster queries or 133 validator queries a second.
- **Cause:** A query's 30 ms included the gateway's own backlog. The replicas' sockets wait in the poller behind those of all ready clients, so the timers fired before the answers were read. The clients then repeated their queries, which renewed the backlog. Each cluster query also needed a connection of its own, and up to 768 handshakes outlived their queries.
- **Fix:** Cluster queries use a pipeline too. A request times out only while the replica is late, which the reader concludes from an empty socket. A window keeps the backlog in the gateway, which drops it unsent after 0.5 s. See [the gateway's fan-out](../gateway-fan-out.md).
- **Cost:** Past the capacity, a query can take 0.5 s instead of being `unresolved`. One large cluster's response delays the cluster queries behind it.
- **Limit:** With `Config.HTTPClient`, a program's queries still use `net/http` and a plain timeout.
- **Tests:** `TestBurstOfClusterQueriesOpensNoFurtherConnections` in `gateway`, and `TestBacklogFailsNoRequest`, `TestPauseOfTheClientFailsNoRequest` and `TestBacklogEndsSoonAfterAnOverload` in `internal/pipeline`.
