# One 502 stopped a gateway's batches for a minute

- **Found by** a model tester, with nginx in front of the replicas.
- **Symptom:** After two replicas had restarted in turn, 65 to 90% of the queries in bursts were `unresolved` for a minute.
- **Cause:** Every status but 429 and 503 counted as a refusal of the route.
- **Fix:** 401, 408, 502 and 504 only fail that batch's queries too.
- **Cost:** None.
- **Test:** `TestOnlyARefusalOfTheRouteSuspendsBatches`.
