# With a commit lead, a node was ready after a slow sync had blocked a record

- **Found by** a model tester.
- **Symptom:** With a lead of 200 ms and syncs of 600 ms, `/readyz` returned 200 after a missed attestation.
- **Cause:** A blocked write did not count with a lead, because it can be of the next slot.
- **Fix:** It counts if the closing slot has duties without a record.
- **Cost:** None.
- **Test:** `TestNodeIsNotReadyAfterASlowSyncBlocksARecordWithinTheLead` in `internal/actor`.
