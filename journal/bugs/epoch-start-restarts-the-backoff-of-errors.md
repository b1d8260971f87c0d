# The start of an epoch restarted the backoff of a failing route

- **Found by** the full CI run. `TestFailingEndpointDoesNotHoldUpOtherTypes` then failed 4 of 40 runs, against none of 40 in 0.4.0.
- **Symptom:** A route that always failed received up to 124 requests in 60 s, where the test allows 120.
- **Cause:** The fix of the prefetch's backoff cleared every backoff at the epoch's start, also those that errors had caused.
- **Fix:** Only the backoff of discarded responses starts again. After errors, there is one immediate attempt.
- **Cost:** A route that recovers just after that attempt waits up to 3 s, as in 0.4.0.
- **Test:** `TestStartOfTheEpochGivesAFailingRouteOneImmediateAttempt` in `internal/core/dispatch`.
