# One upstream's wrong event overrode a majority

- **Found by** a model tester.
- **Symptom:** The third upstream paired a canonical block with a fork's roots. The other two then voted for those roots, and the fork's proposals fired as verified.
- **Cause:** All views took a probed block's roots from the last event of any upstream.
- **Fix:** A view uses only its own upstream's events. Sets are keyed only through upstreams that hold the root in use, the earliest first.
- **Failed attempts:** The shared roots had also paired a balancer's header with the right root, and three of 1,000 seeds failed without them. They now serve as a check: a probe's root that they contradict must persist for a lease.
- **Cost:** An upstream without a stream needs its one-index requests also beside one that has a stream.
- **Test:** `wrong_event_of_a_minority_does_not_change_the_roots_of_a_block`, `wrong_event_of_a_minority_does_not_supply_the_roots_of_a_probed_block` in `internal/core/testdata/contradictions.txt`.
