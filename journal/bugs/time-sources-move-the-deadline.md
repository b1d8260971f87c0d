# Slow NTP servers moved the deadline past the slot

- **Found by** a model tester. The case of 2 s slots was a documented limit.
- **Symptom:** With a server 450 ms slow, aggregations were delivered as `fired` 262 ms after their slot: at 2 s slots, and at 12 s slots beside a disabled type with a late offset.
- **Cause:** Sources lowered `Latest` where the last duty's window was short, and that test counted disabled types.
- **Fix:** No source moves the deadline. Where the window is short, the estimate does not precede the wall clock, so no duty is lost. Disabled types do not count. The checker no longer allows a firing after the slot under wrong sources.
- **Cost:** At 2 s slots, an operator with a fast wall clock fires by that clock, as without sources, though never before the slot. The quorum lag of `aligned` (seed 1) did not rise: p99 3.8 to 4.3 ms, from 4.8 to 5.8.
- **Test:** `TestSlowMajorityOfSourcesDoesNotMoveLatestBeforeTrueTime`, `TestNoSourceMovesTheDeadlineOrDelaysTheLastDutyBeyondIt`.
