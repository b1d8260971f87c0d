# An upstream on an old branch won as soon as the healthy one timed out

- **Found by** long seed 2000083, traced by a model.
- **Symptom:** The first upstream was 16 slots behind on an orphan. One probe of the healthy second took 3 s, and the orphan's proposal fired as verified.
- **Cause:** Only leased and pending views counted as ahead, so the lagging view was the best one left.
- **Fix:** A minority does not replace a final root while its head is 8 slots behind the last head of an absent view that holds that root. The root is suspended: a sparse chain beside a fork whose node has died gives the same input.
- **Cost:** In that second case, nothing fires until the next block.
- **Test:** `lagging_upstream_does_not_replace_a_final_root_when_the_other_stops_answering` in `internal/core/testdata/contradictions.txt`.
