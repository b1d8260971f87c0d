# A proposal that a crash or stop interrupted was in no log line or counter

- **Found by** a model tester.
- **Symptom:** Only `dutyd records` showed it.
- **Cause:** A start observed only the duties that had no record.
- **Fix:** The downtime report also observes the `unconfirmed` and `cancelled` records of its slots.
- **Cost:** A cancelled proposal can be logged by both processes.
- **Test:** `TestInterruptedProposalIsObservedByTheNextProcess` in `internal/actor`.
