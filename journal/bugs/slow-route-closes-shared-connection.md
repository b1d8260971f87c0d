# A slow route closed a host's working HTTP/2 connection

- **Found by** a model tester.
- **Symptom:** With a finality route of 20 s, the connection was closed every 13 s, and no attestation fired. The fix for dead connections had introduced this.
- **Cause:** One slow request counted as proof that its connection was dead.
- **Fix:** The connection is closed only if no response has had data for 13 s either.
- **Cost:** One goroutine per small request over HTTP/2.
- **Test:** `TestSlowRouteDoesNotCloseAWorkingHTTP2Connection` in `internal/beaconhttp`.
