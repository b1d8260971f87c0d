# The Go client's clock requests expired the firings of 10,000 subscriptions

- **Found by** a model tester.
- **Symptom:** With the daemon's clock 300 ms slow, 9,540 of 9,542 aggregations were `expired`.
- **Cause:** [Each event requested the status](client-expires-timely-firings.md), which lists every subscriber.
- **Fix:** The calls of one `Client` that overlap a request share it.
- **Cost:** None.
- **Test:** `TestSubscriptionsShareAClockRequest` in `client`.
