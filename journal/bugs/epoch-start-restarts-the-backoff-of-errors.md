# The start of an epoch restarted the backoff of a failing route

- **Found by** the full CI run. `TestFailingEndpointDoesNotHoldUpOtherTypes` then failed 4 of 40 runs, against none of 40 in 0.4.0.
- **Symptom:** A route that always failed received up to 124 requests in 60 s, where the test allows 120.
- **Cause:** The fix of the prefetch's backoff cleared every backoff at the epoch's start, also those that errors had caused.
- **Fix:** After errors, only the proposers' backoff starts again.
- **Tried:** One immediate attempt for every route. That comes `max-drift` before the epoch, so an upstream that refuses the prefetch refuses it too. A model tester then found the first proposal over 0.5 s late in 43 of 64 processes, against 24 in 0.4.0.
- **Cost:** Another route that recovers at the epoch's start waits up to 3 s, as in 0.4.0.
- **[Since fixed](backoff-outlasts-an-outage.md):** That test counts randomly delayed retries. In 0.4.0 too, the greatest of 336 counts was 118, so it could fail about once in a hundred runs.
- **Test:** `TestStartOfTheEpochRestartsTheBackoffAfterErrorsOnlyForProposers` in `internal/core/dispatch`.
