# A short pause of the counter fired duties after their slot

- **Found by** a model tester.
- **Symptom:** At 2 s slots, aggregations fired at +2.2 s on an exact wall clock after a pause of 0.9 s. After any forward step within `max-drift`, `deadline` was up to 0.39 s after `slot_end`.
- **Cause:** `Latest` followed a forward step at 5% of the counter, to keep the window open. That presumes that the counter has run.
- **Fix:** `Latest` is always the upper bound of the clock in use. A step and a pause give the same samples, so one of the two must lose, and P2 wins.
- **Cost:** A forward step closes a window that it passes. That needs a last offset within 3 × `max-drift` + 100 ms of the slot's end, as at 2 s slots.
- **Test:** `TestLatestFollowsAShortPauseOfTheCounterAtOnce`.
