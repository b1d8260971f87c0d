# The vote on rows took two round trips

- **Found by** a tester of [that vote](../row-votes.md), on real processes with mock upstreams. It was never released.
- **Symptom:** Three healthy upstreams with a steady latency of 1 s lost the 2 s slot after a reorg, and before Fulu an epoch's first proposal. Two upstreams did not.
- **Cause:** The second upstream was asked after the first response. Only attesters were raced, and only at variable latencies below 1 s.
- **Fix:** For the current epoch, the upstreams that the vote needs are asked at once, if a round trip takes over 250 ms, and longer than the duplicate's transfer.
- **What failed:** With 25 or 100 ms instead, the early requests for proposers delayed the attesters. The collective's median reorg took 232 and 227 ms instead of 213, as means of six seeds. Those seeds spread from 195 to 245 ms without any change, so its test's limit of 225 ms holds only for some draws.
- **Cost:** That request has all validators instead of a sample. A long list still takes two round trips: with 40,000 validators, at latencies below 1.7 s.
- **Test:** `slow_upstreams_are_asked_for_their_rows_at_once`.
- **Not changed:** The first response still waits 3 s for upstreams whose duty routes hang, even past a deadline. Until then they equal a slow healthy majority beside wrong rows, and a wrong duty outweighs a lost one.
