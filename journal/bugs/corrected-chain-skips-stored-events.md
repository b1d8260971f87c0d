# A subscriber that was behind lost events when the chain was corrected

- **Found by** the seeded simulation (seed 2005364).
- **Symptom:** A subscriber that had stalled inside a slot never received that slot's stored sync messages.
- **Cause:** A correction emptied the event log's memory. The slot in progress then held only later events, and is never read from the store.
- **Fix:** The events in memory stay.
- **Cost:** None.
- **Test:** `TestCursorsKeepTheirPositionsInACorrectedChain` in `internal/eventlog`, and the plan `slot_duration_is_corrected_beside_a_stalling_subscriber`.
