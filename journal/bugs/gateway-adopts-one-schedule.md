# A starting gateway took one replica's slot schedule

- **Found by** a model tester, on real processes.
- **Symptom:** Beside a replica whose fork had halved the slot duration, it started 16 slots ahead, and fired nothing until then.
- **Cause:** The first agreement compared only the genesis and the first slot duration.
- **Fix:** Two replicas must have the same forks, or else the same present slot. In the second case it takes the slower schedule. Requiring the same forks would silence two replicas that differ only in a distant one.
- **Cost:** None.
- **Test:** `TestStartingGatewayTakesNoSlotFromOneReplicasSchedule`.
