# The backoff of a failing duty route ignored slots, and did not bound the rate

- **Found by** a model tester, and by `TestFailingEndpointDoesNotHoldUpOtherTypes`, which failed about once in a hundred runs.
- **Symptom:** A route recovered at a slot's start, and about one run in four lost that slot's proposal. A route that kept failing got up to 124 requests in 60 s, where the test allows 120.
- **Cause:** Each delay was drawn from 0 to 3 s. It could span a whole window, and nothing kept several short ones from following each other.
- **Fix:** After eight failures each delay is 1.5 to 3 s. A request for the current epoch is also repeated within 100 ms of each slot's start, except after a 429 or a `Retry-After`. [The journal](../row-votes.md#the-retries-of-a-failing-route) has the counts.
- **Cost:** A recovery inside a slot is noticed after 1.17 s on average instead of 1 s, unless a slot starts first.
- **Test:** `TestProposalFiresInTheFirstSlotAfterAnOutage`, and `failing_route_test.go` in `internal/core/dispatch`.
