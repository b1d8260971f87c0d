# A lagging first upstream won with a reorg that had been reverted

- **Found by** a model's review of the code, and confirmed by a script.
- **Symptom:** The second of two upstreams moved to a branch and back. The first, three slots behind, then replayed the move, and that branch's proposals fired.
- **Cause:** A `chain_reorg` is dated by its arrival and ends a stall, so the first upstream won the tie.
- **Fix:** A view counts as replaying if it moves to a final root that another has left already, and both its old and its new head precede that view's. It does until it has a block from after that departure. If only such views have the winning root, neither fires. The branch is stored as stalled, for a restart or a reload.
- **First version:** A model tester broke it in three ways. It counted provisional roots as changes, so the orphaning of an epoch's last block still fired. It missed a second upstream that moved on to a third branch. And it required no lag, so a stopped second delayed a healthy first one's reorg.
- **Regression:** The second version compared only the old head. Another model tester showed that a minority then suspended a healthy majority's reorg to the current slot's block.
- **Cost:** Duties are lost until the first upstream catches up. A real reorg to an old block of a fork that the second had visited waits for the second, or for the next block, if the second also had a later block than the first (`reorg-looks-like-a-replay`). That also holds for a majority.
- **Test:** `lagging_first_upstream_does_not_replay_a_reverted_reorg` in `internal/core/testdata/unseen_changes.txt`. The scripts after it cover those three cases, and bound the cost.
