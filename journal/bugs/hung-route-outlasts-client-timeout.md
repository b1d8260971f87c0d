# A hung route cost a client with a short timeout every attestation

- **Found by** a model tester.
- **Symptom:** The first beacon node answered no request for attestation data. A client with a timeout of 500 ms retried until the slot ended, and never reached the second.
- **Cause:** Each request started at the first upstream and waited for 1 s, and an abandoned one left no trace.
- **Fix:** After an abandoned request, that upstream's hedge delay for that resource is an eighth, until it answers.
- **Cost:** The first request is still lost.
- **Test:** `TestRetryAfterAShortTimeoutReachesTheNextUpstream` in `internal/beaconapi`.
