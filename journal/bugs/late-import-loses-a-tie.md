# A first upstream that imported one block late lost a tie to a fork

- **Found by** seeds 7400731 and 7400763, and long seeds such as 9002379 and 9002691, traced by a model.
- **Symptom:** The first of two upstreams had no working stream, and imported a block about 2 s after the second, which then forked. The fork's duties fired and were answered, also seconds after the first had caught up.
- **Cause:** A view lost ties 1 s after a missed block, by a header of any age, and even while its answer was awaited. Nothing probed it again until its lease ended.
- **Fix:** Such a stall only suspends the root in use. It replaces it once a probe still shows that head after a third of a slot (1 to 3 s), or times out. The view is polled while its stall decides a tie.
- **Failed attempt:** Ignoring the stall of every pending view delayed a fleet's first roots (17.85 s in `TestFleetStartsIfUpstreamsNeverReject`, limit 17.5 s). It still counts while no root is in use.
- **Regression:** The first version needed 3 s at every slot duration, and a header from after the reorg. A model tester showed that a hung or slow first upstream then cost up to three slots of 2 s, and `TestFrozenUpstreamLosesItsVote` failed in 1 of 40 runs (`reorg_beside_a_hung_or_slow_stalled_upstream_is_followed_at_once`).
- **Second regression:** The next version trusted a confirmation of any age, and counted a pause as a timeout, so a fork's duties fired. Its test had been given a later fork to pass. Another model tester found both. Without an open stream the header must again follow the reorg, and a pause restarts the timeout (`long_lag_that_has_ended_without_an_event_loses_no_tie`, `pause_does_not_confirm_a_lag`).
- **Third regression:** Dating the missed block anew at a pause ended a real stall, so a frozen upstream's orphan returned. A model tester found it. A pause now discards only the confirmation (`pause_does_not_end_a_lag`).
- **Cost:** A reorg that precedes the confirmation waits for it. A frozen first upstream gets a header request every 100 to 200 ms until it is 8 slots behind. A longer delay [still loses the tie](limits-of-the-vote.md).
- **Test:** `first_upstream_that_imports_a_block_late_keeps_a_tie` and the two scripts on each side of it in `internal/core/testdata/vote.txt`. The first of these had required the replacement after 1 s.
