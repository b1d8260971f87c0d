# A `chain_reorg` of an understated depth left the answers verified

- **Found by** a review of the vote.
- **Symptom:** One of three upstreams sent a bare `chain_reorg` of depth 1 for a deep reorg, as Nimbus did, and the other streams were silent. Queries named the orphan until a probe had answered.
- **Cause:** Only an event whose depth reached the boundary counted against the other upstreams.
- **Fix:** While an upstream awaits the roots of a `chain_reorg` that is newer than all winners' evidence, the root has a view conflict. No other lease ends, so no request is added.
- **Cost:** After a shallow reorg at one upstream, queries are `unresolved` until the first head event for its block, or else until its probe. Duties wait up to 1 s.
- **Tests:** `understated_reorg_of_one_upstream_suspends_the_answers_until_its_probe` and the next script in `internal/core/testdata/reorg_events.txt`.
