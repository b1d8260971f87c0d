# The gate published a message after its token's revocation

- **Found by** a model tester.
- **Symptom:** A submission waited at the gate while its token was revoked. It was published, and the owner's attestation was then refused as a second one.
- **Cause:** The token was checked only on arrival, and a request can wait for two slots.
- **Fix:** The gate checks it again after the wait. A submission is judged by the token's present clusters, so removing one cluster costs no other its messages.
- **Cost:** A second call of `CheckAccess` for each gated request.
- **Test:** `TestGateChecksTheTokenAgainAfterItsWait` in `internal/beaconapi`.
