# After a pause of days, the node was ready while it fired nothing (partly open)

- **Found by** a model tester.
- **Symptom:** After a pause of 432,000 slots, 5 of the next 8 proposals were lost, and the status was ready.
- **Cause:** Every slot is published in order, about 35,000 a second, and a duty's event follows that of its slot. Readiness did not compare the cursor with the clock.
- **Fix:** The node is not ready, with the reason `catching_up`, while its cursor is over an epoch behind.
- **Open:** The duties are still lost for that time: at 12 s slots, 0.2 s per day of the pause. A gap in the event log, as for a downtime, was not built: a subscriber must still read each slot before the duty, which would then count as fired although it arrives late. A restart avoids the wait.
- **Test:** `TestNodeIsNotReadyWhileItCatchesUpAfterAPause` and the expected failure `TestDutyFiresRightAfterALongPause` in `internal/actor`.
