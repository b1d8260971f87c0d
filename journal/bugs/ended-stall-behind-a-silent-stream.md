# A stall that had ended behind a silent stream lost a tie

- **Found by** a model tester.
- **Symptom:** 37 duties of a fork fired.
- **Cause:** An open stream was trusted to report the import, so a header from before the fork confirmed the stall. The timeout also ignored an answer to a request that preceded the last event.
- **Fix:** The header must follow the reorg, unless the upstream has not answered since the stall or took over 3 s. Any header prevents the timeout.
- **Cost:** A reorg beside a frozen first upstream waits one round trip. At 2.9 s and 2 s slots that loses a slot's duties (`frozen-and-slow-first-delays-a-reorg`). Until that answer, the input is that of this bug.
- **Test:** `lag_that_has_ended_behind_a_silent_stream_loses_no_tie` in `internal/core/testdata/lag.txt`. Its case of 2.9 s contradicted one of `reorg_beside_a_hung_or_slow_stalled_upstream_is_followed_at_once`, which now has 3.1 s. `TestFrozenUpstreamLosesItsVote` had required the replacement before any probe, and now requires it 1 ms after the first.
