# Independent delays did not bound the retry rate

- **Found by** the full CI run: `TestFailingEndpointDoesNotHoldUpOtherTypes` failed about once in a hundred runs.
- **Symptom:** A route that always failed received over 120 requests in 60 s.
- **Cause:** At its maximum, each delay of the backoff was drawn independently from 0 to 3 s. The count had a mean of 104 and a standard deviation of 4, and no upper bound.
- **Fix:** Each pair of these delays adds up to the maximum. One delay has the same distribution as before, so processes spread and notice a recovery as before. The test is unchanged.
- **Not chosen:** A least delay, which would notice a recovered upstream later.
- **Cost:** None measured. In 500 runs of the two worst cases the count was 100 to 111.
- **Test:** `TestRetryRateAtTheMaximumDelayIsBoundedForEverySeed` in `internal/core/dispatch`.
