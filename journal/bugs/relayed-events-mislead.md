# Relayed events were lost, or preceded their object

- **Found by** a model tester.
- **Symptom:** A `chain_reorg` was lost if a child followed its block at once. After a second beacon node's `execution_payload_available`, the first reported the payload absent: 12 of 23 votes on a Lodestar chain. An optimistic second's head stopped the client's sync committee messages.
- **Cause:** An event passed only if its block was the head at that instant, or else from whichever upstream sent it first.
- **Fix:** A reorg passes with its sender's next winning head. A block or payload waits for the upstream that gets the reads. An optimistic event does not pass beside a verified upstream.
- **Cost:** A payload's event is as late as the first upstream's.
- **Test:** `TestReorgPassesAfterTheHeadHasMovedOn`, `TestEventWaitsForTheUpstreamThatGetsTheReads` and `TestOptimisticHeadsPassWithoutAVerifiedUpstream` in `internal/beaconapi`.
