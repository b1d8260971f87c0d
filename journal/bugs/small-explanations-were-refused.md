# A gateway refused small explanations as large

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** With 64 validators, three of eight concurrent explanations without a filter got 503, and the others ran in sequence.
- **Cause:** The [bounds](../gateway-replays.md#lists-summaries-and-explanations) took each request without a filter for large. Lists of all
  validators share one request, so that refuses none of them. Explanations share nothing.
- **Fix:** Such an explanation starts as a large one only with over 16,384 validators. Any other one still becomes large if it exceeds 1 MiB.
- **Cost:** A response over 1 MiB with fewer validators, as with short epochs, is requested twice.
- **Test:** `TestExplanationsOfAllValidatorsAreSerializedOnlyForALongList`
