# An orphan fired while only stalled upstreams held it

- **Found by** seeds 1517, 9100301 and 9107157, and by a model tester.
- **Symptom:** A majority had frozen before a reorg. Or the second of two had, and the first announced the reorg under an optimistic flag of 2 s: 17 orphaned duties fired.
- **Cause:** A stall counted only in a tie.
- **Fix:** A final root is suspended if every view that holds it has a confirmed stall, and a view that keeps up holds another. The stalled views are polled.
- **Open:** The duties are lost, and a majority that missed no block before the reorg still wins (`frozen-majority-keeps-an-orphan`).
- **Cost:** Nothing fires either if the frozen upstreams are canonical and the other forks. No upstream is healthy then. The checker had required those firings (seed 7300442), and so had `stalled_majority_overrides_a_moving_minority`.
- **Test:** The first three scripts in `internal/core/testdata/undecidable.txt`.
