# After a pause of days, the node was ready while it fired nothing

- **Found by** a model tester.
- **Symptom:** After a pause of 432,000 slots, 5 of the next 8 proposals were lost, and the status was ready.
- **Cause:** Every slot was published in order, about 35,000 a second, and a duty's event follows that of its slot. Readiness did not compare the cursor with the clock.
- **Fix:** The node is not ready, with the reason `catching_up`, while its cursor is over an epoch behind. A cursor that has passed the known sets and is over 1,024 slots behind skips to the previous epoch. Subscribers still receive each slot.
- **Cost:** As after a downtime, the skipped slots are `no_record`, without `unresolved` events, and the metrics do not count them. A subscriber that reads them slowly receives the next duties as `expired`.
- **Test:** `TestDutyFiresRightAfterALongPause`, `TestSubscriberReceivesEachSlotOfLongPauses` and the other tests in that file of `internal/actor`.
