# The Go client's clock requests expired the firings of 10,000 subscriptions

- **Found by** a model tester.
- **Symptom:** With the daemon's clock 300 ms slow, 9,540 of 9,542 aggregations were `expired`.
- **Cause:** [Each event requested the status](client-expires-timely-firings.md), which lists every subscriber.
- **Fix:** The calls of one `Client` that overlap a request share it. One lost request then expired 113 events instead of 1, as a second model tester showed. A `Client` now extrapolates its last reading, and sends a request only if that cannot prove the deadline.
- **Tried:** A status without the subscribers: 2,000 separate clients still lost 45% of their events. An own request after half of the timeout: the window had ended by then.
- **Cost:** None.
- **Open:** The first request, or a renewal, can still be lost or slow. 2,000 separate clients lose 41% of their events in the first 25 s. That needs the clock in the stream.
- **Test:** `TestSubscriptionsShareAClockRequest` and `TestEarlierClockReadingReplacesARequestOnlyWhileItProvesTheDeadline` in `client`. `TestLostClockRequestExpiresOnlyOneEvent` is expected to fail.
