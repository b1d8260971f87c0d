# An embedded Beacon API handler served after the stop

- **Found by** a model tester.
- **Symptom:** 12 s after `Run` had returned, the handler still returned blocks and published attestations.
- **Cause:** The last view stayed valid forever, and only the daemon closed its server.
- **Fix:** A context that ends with `Run` cancels every request, stream and detached attempt.
- **Cost:** None.
- **Test:** `TestRequestsFailAfterTheSchedulersStop` in `internal/beaconapi`.
