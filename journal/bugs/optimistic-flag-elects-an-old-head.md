# An optimistic flag elected a head that was epochs old

- **Found by** a review of the vote.
- **Symptom:** The second of two upstreams moved 60 slots back, and the first then turned optimistic. Two proposals fired under the old head.
- **Cause:** An optimistic view is not ahead of a validated one on another root, even if it has validated its own root. So the old head had the only vote.
- **Fix:** A minority's head that is 8 slots behind such a view replaces no final root. Neither root is used.
- **Cost:** If that reorg was real and the optimistic upstream is frozen too, duties wait for the next block.
- **Tests:** `optimistic_flag_elects_no_old_head` and `old_head_wins_against_an_optimistic_upstream_by_its_next_block` in `internal/core/testdata/undecidable.txt`.
