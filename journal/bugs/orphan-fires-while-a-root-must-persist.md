# An orphan fired while every upstream named another root

- **Found by** long seed 2000045, after [a fix](old-head-of-a-backend-without-a-header.md) had made more roots wait for a lease.
- **Symptom:** Three upstreams without a stream restarted behind, and a reorg followed. All named the new root for 3 s, and then the orphaned attestations fired.
- **Cause:** A view loses its vote after 3 s, and its rival went with it. The rival of a view that held an old provisional root did not count at all. A root that was served after the head had moved on was taken as provisional for a lease.
- **Fix:** While the root in use has no supporter, both rivals suspend it. A provisional root that is not the header's block is not believed, and the probe starts again.
- **Failed attempts:** The first version counted any evidence of a view without a vote. A model tester showed that a fallback's refuted `chain_reorg` then stopped the duties in a later outage. Now a response must have named the rival within a lease (`refuted_reorg_of_a_silent_upstream_blocks_nothing_in_an_outage`).
- **Cost:** Behind a balancer with a backend that catches up, duties wait until a probe reaches the other one.
- **Test:** `upstream_that_returns_from_behind_on_another_branch_blocks_the_root_in_use`, `candidate_root_of_an_upstream_that_has_lost_its_vote_blocks_a_root_without_a_winning_view` in `internal/core/testdata/contradictions.txt`.
