# A lagging beacon node supplied blocks and attestation data

- **Found by** a model tester.
- **Symptom:** Beside a healthy first beacon node that took 1.5 s, a second that was three slots behind answered first. On a Lodestar chain that lost 3 of 4 blocks. An optimistic second's sync status stopped the client in the same way.
- **Cause:** After the hedge delay the first answer won, whatever the head of its sender.
- **Fix:** An answer waits while an upstream of a better standing has the request, for up to a quarter of a slot.
- **Cost:** If the better upstream hangs and the other lags, the answer takes 3 s instead of 1 s.
- **Test:** `TestWorseUpstreamAnswersOnlyAfterTheBetterOne` in `internal/beaconapi`.
