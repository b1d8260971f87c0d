# The gate forwarded and answered after the deadline

- **Found by** a model tester.
- **Symptom:** A failover followed the deadline, and a stalled upstream's data reached the client in the next slot. With 1,200 clients, queued requests for aggregates did too.
- **Cause:** The gate checked the deadline once, and then forwarded under the general timeout of 2 minutes. Nothing checked the duty again after a reorg.
- **Fix:** The deadline bounds the forwarding and the write. The clock and the fired validators' duties are checked before each attempt and each write.
- **Cost:** One query of the snapshot for each check. A late answer is now 503.
- **Test:** `TestGateForwardsAndAnswersNothingAfterTheDeadline` and `TestGateWithholdsABlockWhoseProposerAReorgHasReplaced` in `internal/beaconapi`.
