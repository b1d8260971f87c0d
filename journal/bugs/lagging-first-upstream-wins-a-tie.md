# A first upstream that stayed four blocks behind won a tie

- **Found by** a model tester.
- **Symptom:** Before Fulu, its head became the new boundary's root, and 9 wrong proposals fired.
- **Cause:** A view counted as stalled only if another left its head, and any move cleared that.
- **Fix:** Each view keeps its last 16 moves to a child. A view that arrives at such a parent is stalled, unless a `chain_reorg` takes it there.
- **Cost:** None. If both upstreams lack a stream, the probes must have seen the parent and its child.
- **Test:** `first_upstream_that_stays_some_blocks_behind_loses_a_tie` in `internal/core/testdata/recovery.txt`.
