# A fired proposal was logged and counted as lost

- **Found by** a model tester.
- **Symptom:** A start's lookup outlasted a slot whose managed proposal fired. That met the condition of the critical alert.
- **Cause:** The downtime's records moved the last reported slot back, between that firing and the slot's `unresolved` event.
- **Fix:** That slot only advances.
- **Cost:** None.
- **Test:** `TestDowntimeRecordDoesNotReopenAFiredProposal` in `internal/telemetry`.
