# A gateway's first query failed with distant replicas

- **Found by** a model tester, with replicas 1, 18 and 20 ms away.
- **Symptom:** Each query after an idle minute or two, and 10 of 10 for a slot after a replay, were `unresolved`.
- **Cause:** The handshake counted toward the 30 ms. Nothing kept a connection open, and a replay took and closed those of large sets.
- **Fix:** Large sets have their own pool. While a replica's stream is open, each kind of connection gets a request every 30 s.
- **Cost:** Four idle connections to each replica. A second concurrent query for a large set can still need a new one.
- **Test:** `TestConnectionsOpenBeforeTheFirstQueryAndNoReplayTakesThem`.
