# A header from before a node's restart made its old head a final root

- **Found by** seed 1048 of a model tester's random faults, on real processes.
- **Symptom:** At a first start, the first upstream answered a header, went down, and returned 62 slots behind. 9 to 64 duties of its old head fired beside a healthy second upstream, in 10 of 12 runs.
- **Cause:** A failed one-index request was retried for a lease without a new header. Its answer was taken as final, with the rank of the old header's slot.
- **Fix:** A failure restarts the probe at its header. After a 503, which a rate limit also sends, it does so once the header is a second old. A header that shows a view's root as its head lowers the view's rank to that slot. None of 6 runs fails.
- **Cost:** One header request per failed one-index request.
- **Test:** `header_from_before_a_restart_is_not_paired_with_a_later_root`, `final_root_that_a_header_shows_as_an_old_head_loses_its_rank` in `internal/core/testdata/contradictions.txt`.
