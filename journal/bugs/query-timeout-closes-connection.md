# With distant replicas, no query for a slot resolved

- **Found by** a model tester, on real processes.
- **Symptom:** At 18 ms of round trip, every query for a cluster's duties was `no_quorum`.
- **Cause:** The timeout closed the connection, so each query needed a new one, which took 36 ms. Requests also went on after their client had left, for up to 30 s.
- **Fix:** Requests are cancelled when their query ends. One that has a connection gets 250 ms more, in which its response is discarded without decoding.
- **Cost:** The first query after an idle minute can still be `unresolved`.
- **Test:** `TestTimedOutQueryKeepsItsConnection`. In the tester's run 99 of 100 queries resolve.
