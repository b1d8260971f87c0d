# Through the adapter, nothing fired if a request took over 2 s (partly open)

- **Found by** a model tester.
- **Symptom:** A lookup of 2.2 s never succeeded.
- **Cause:** The service's default timeout applied.
- **Fix:** Each request lifts it. go-eth2-client 0.30.1 ignores the option for attester and sync duties. Such a request is repeated under a context that reports a past deadline, for which `context.WithTimeout` sets no timer.
- **Rejected:** Halving the batch at that timeout does not help a node whose delay is constant, and multiplies its requests.
- **Cost:** With the default timeout, a slow node gets each of those requests twice, and answers 2 s later.
- **Test:** `TestLookupOutlastsTheServiceTimeout` and `TestAttesterRequestOutlastsTheServiceTimeout` in `adapters/eth2client`.
- **Open:** A second model tester slowed every route. The service's periodic health check, whose context the adapter cannot set, then deactivates it. `TestSlowHealthCheckLeavesTheServiceUsable` is expected to fail.
