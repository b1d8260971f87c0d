# A lagging first upstream won with a reorg that had been reverted

- **Found by** a model's review of the code, and confirmed by a script.
- **Symptom:** The second of two upstreams moved to a branch and back. The first, three slots behind, then replayed the move, and that branch's proposals fired.
- **Cause:** A `chain_reorg` is dated by its arrival and ends a stall, so the first upstream won the tie.
- **Fix:** A view counts as replaying if another has already reverted the same change of a final root, and it has no block from after that return. If only such views have the winning root, neither fires. The branch is stored as stalled, for a restart or a reload.
- **Cost:** Duties are lost until the first upstream follows the return. A real reorg to an old block of a fork that only the second had visited waits for the second, or for the next block.
- **Test:** `lagging_first_upstream_does_not_replay_a_reverted_reorg` in `internal/core/testdata/unseen_changes.txt`. The two scripts after it bound the cost.
