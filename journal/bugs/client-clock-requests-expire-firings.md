# The Go client's clock requests expired the firings of 10,000 subscriptions

- **Found by** a model tester.
- **Symptom:** With the daemon's clock 300 ms slow, 9,540 of 9,542 aggregations were `expired`.
- **Cause:** [Each event requested the status](client-expires-timely-firings.md), which lists every subscriber.
- **Fix:** The calls of one `Client` that overlap a request share it.
- **Cost:** One lost request expires the waiting events of all subscriptions: 113 instead of 1 in a second model tester's run.
- **Open:** That, and 2,000 separate clients, which lose half of their events. Both need the clock in the stream instead of a request.
- **Test:** `TestSubscriptionsShareAClockRequest` in `client`. `TestLostClockRequestExpiresOnlyOneEvent` is expected to fail.
