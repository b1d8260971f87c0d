# A cursor at a gateway skipped events

- **Found by** a model tester, on real processes. The case with `to_slot` was a documented limit. The model and reading gave two more.
- **Symptom:** A resumed stream had no event for a slot's sync messages.
- **Cause:** A live slot ended with its `expired` events by type, and a rebuild sorted them by due time. The last slot of a range never repeated, so that an EventSource would stop. A vote that a restart has invalidated is sent last, and a miss can precede the report of a duty that a rebuild has as `expired`.
- **Fix:** Both paths sort alike. A slot repeats if a voter has restarted since, if the cursor is a miss, and also if it is the range's last. A range ends with an ID of its own, which an EventSource keeps.
- **Cost:** More cursors repeat their slot. A client that reconnects until it gets 204 must use the `id` field, and not the ID in the data.
- **Test:** The last three tests of `internal/replicas/order_test.go`, `TestCursorRepeatsAnEndedSlotWhoseOrderIsUnknown` and `TestGatewayFiresWhileTwoReplicasRun`.
