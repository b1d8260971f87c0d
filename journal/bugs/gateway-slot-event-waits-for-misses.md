# After a reorg, a gateway's slot event and proposal waited up to a second

- **Found by** the developer, in a profile of `bench -cases peak-gateway-400k`.
- **Symptom:** The first slot event of the epoch after a reorg, and that slot's proposal, came 224 ms late with 400,000 validators. With 1,000,000 the step took 1 s. No vote was counted meanwhile.
- **Cause:** The replicas report a reorg's moved attestations at the epoch's end, which is a sixth of all validators. The gateway put each into a map, sorted the keys and judged each duty alone, before it published the slot.
- **Fix:** It merges the sorted reports, and judges the duties that the same reports name once. The step takes 5 to 8 ms. See [a gateway's votes](../gateway-votes.md).
- **Cost:** None.
- **Test:** `BenchmarkCountSlot` in `internal/replicas` has the time. `TestInterleavedMissesAreJudgedByTheReplicasThatNameThem` has the result, which did not change.
