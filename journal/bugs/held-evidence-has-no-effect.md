# Evidence that was held left the old root in use

- **Found by** a model tester.
- **Symptom:** A probe named a new root, and orphaned duties fired for the 2.5 s that the genesis request took. A frozen second upstream kept the stale answers verified for 5 s. The same happened while the identity was in backoff after a start, before the second probe after a restart, and after a `chain_reorg` without a head event.
- **Cause:** Such evidence only ended the view's lease, and a view without a lease votes for the root in use.
- **Fix:** The view records the named root as its *rival*. If the root in use would lose with those votes, it is *suspended*: queries are unresolved, and duties wait and are `missed` at their deadline. An outdated response no longer counts as the first of two probes.
- **Failed attempts:** Suspending every withdrawn root for a lease lost duties where the depth overstates the reach. It now ends once the upstream shows the new head and then serves the same root. Probing a majority for one upstream's held evidence let another chain unverify it. Suspending for a backend that is catching up lost whole slots behind a balancer.
- **Cost:** A sole or first upstream that contradicts the root and then fails stops that root's duties until it answers again. Another chain's head event does so while the genesis request fails, which cannot be told from a deep reorg, so the checker counts that upstream as opposing. A slow genesis response does the same for up to 3 s: in the plan `other_chain_before_a_suspend` it outlasted an aggregation's window of 500 ms. The checker requires no firing in so short a window just after such a switch.
- **Test:** `root_that_waits_for_the_proof_of_the_chain_blocks_the_root_in_use`, `event_that_waits_for_the_identity_after_a_start_blocks_a_stored_root`, `probe_after_a_restart_blocks_a_stored_root_until_the_second_probe`, `frozen_second_upstream_does_not_verify_a_root_that_the_first_contradicts`, `orphaned_root_does_not_fire_in_an_outage` in `internal/core/testdata/contradictions.txt`.
