# An optimistic fork outvoted a validated upstream after 8 empty slots

- **Found by** `TestOneHealthyUpstreamIsEnough`, once a model had restored its sparse chains.
- **Symptom:** Two upstreams followed an optimistic fork, and the healthy third had no block for 87 slots. 275 of 2,955 firings were lost.
- **Cause:** The fork's unvalidated blocks made the healthy view lag, and a lagging view ranks below an optimistic one.
- **Fix:** An optimistic view does not count as ahead of a validated view that holds another final root. 4 firings are still lost: after two empty epochs the healthy upstream has no final root, and looks like a frozen one beside a node whose execution client syncs.
- **Cost:** An upstream that is frozen on an orphan outvotes an optimistic one on the canonical chain, until the orphan's last boundary leaves the vote.
- **Test:** `optimistic_fork_does_not_make_a_validated_final_root_lag` in `internal/core/testdata/contradictions.txt`. The property's seed 10 stays an expected failure.
