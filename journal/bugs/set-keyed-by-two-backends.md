# A set that does not name its root was keyed by unrelated responses

- **Found by** seeds, and a model tester for the payload committee.
- **Symptom:** Behind a load balancer on two branches, v1 proposers fired under the other branch's root: 175 of 10,000 long seeds. A late block between a probe and the request left the wrong payload committee for the whole Gloas fork epoch. The next epoch's v1 proposers were never used without an event, and the previous epoch's queries stayed unverified.
- **Cause:** Without an event, two single responses were taken as one branch, or nothing was.
- **Fix:** A *branch check* follows such a response: four equal requests for each root, sent together, must all give the expected answer. Each failed check adds four to the upstream's next one, so the chance that any passes on two evenly used backends stays near 1 in 256 of the former one. Four requests in a row reach each backend of a round-robin balancer with up to four.
- **Failed attempts:** Waiting for an event leaves a v1 node without a stream no proposals at all. Linking the previous epoch once both roots had stayed verified for a lease gave a stale answer in one of 600 seeds. A balancer that sends every request for one root to one backend still passes: its responses are those of a single node whose chain has both roots. Only reading the headers between the two roots by their hashes could tell them apart, and the upstream interface has no such request.
- **Cost:** Eight one-index requests and one round trip per v1 set that no event has keyed, for the fork's payload committee, and per epoch for an upstream without events.
- **Test:** `v1_proposers_are_not_keyed_by_the_roots_of_two_backends`, `v1_proposers_of_the_next_epoch_are_keyed_without_an_event`, `fork_ptc_of_a_block_that_no_probe_has_seen_is_not_keyed`, `past_epoch_stays_answered_without_an_event` in `internal/core/testdata/paired_roots.txt`. The plans `drawn/balancer_*` pass.
