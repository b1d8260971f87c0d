# The Go client expired the timely firings of a daemon with a slow clock

- **Found by** model testers.
- **Symptom:** With 2 s slots and a daemon that was 300 ms slow, a client with a right clock expired every aggregation.
- **Cause:** The client read the daemon's clock only if its two deadlines disagreed. With equal `max-drift` they are the same test. The example signer had the same rule.
- **Fix:** Both also read that clock if both deadlines have passed, until the slot has certainly ended on their own clock. A reading after the slot's end spares the Go client further requests for that slot.
- **Cost:** An event that is read up to 1 s after its deadline can wait for one request.
- **Test:** `TestDaemonClockDecidesIfTheDeadlinesDisagree` in `client`; "dutyd's clock decides if it is slow and both tests fail" in `examples/signer`.
