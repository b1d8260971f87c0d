# After a source had stepped, the actor could spin for a second

- **Found by** the seeds.
- **Symptom:** Long seed 9000972 took over 5,000 steps in a second. The fix for fast oscillators had introduced this.
- **Cause:** The step counted as a rate error of 1, so `Earliest` stood still just before a due time, and each timer for it expired at once.
- **Fix:** That rate is at most one half, so each wake-up halves the remaining time.
- **Cost:** None.
- **Test:** `TestEarliestAdvancesAfterASourceHasStepped` in `internal/clock`.
