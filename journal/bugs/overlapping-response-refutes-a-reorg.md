# An overlapping response refuted a reorg

- **Found by** long seed 9000369, traced by a model.
- **Symptom:** A query was answered under an orphaned root, 100 ms after a response had named the new one.
- **Cause:** Responses were ordered by their requests. The node had handled a hedge before the reorg, and the earlier request after it.
- **Fix:** Only a request that is sent after a rival has arrived refutes it, unless the rival can be an old head.
- **Cost:** One more round trip before such a rival is dropped.
- **Test:** `response_that_overlaps_a_contradiction_does_not_refute_it` in `internal/core/testdata/contradictions.txt`.
