# An upstream that flags its events and lacks headers delayed a reorg

- **Found by** a model tester. It was a regression of [another fix](optimistic-fork-wins-a-vote.md).
- **Symptom:** Duties waited for 20 round trips, and were lost.
- **Cause:** The 20 answers that end the flag were requested one after another.
- **Fix:** While the vote waits for them, they are requested five at a time. The rounds end one lease after the change of the root, so that a split balancer is not polled at that rate for good.
- **Cost:** Five requests at once after such a reorg. The first version sent 15, which tripped a model tester's limit of 12 and lost duties.
- **Test:** `flag_of_an_upstream_without_headers_is_probed_in_rounds` in `internal/core/testdata/degraded_voters.txt`.
