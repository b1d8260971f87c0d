# Pruned and deleted slots read as slots without duties

- **Found by** model testers.
- **Symptom:** A replay gave them the reason `deadline`. After a downtime longer than the retention, fired duties were stored and logged as missed.
- **Cause:** `ReadSlot` returned neither records nor an error for them.
- **Fix:** It returns `ErrNoRecord`. A replay gives the reason `no_record`, and the downtime report skips the slot.
- **Cost:** None.
- **Test:** `TestReplayFlagsTheSlotsOfADeletedDirectory` in `scheduler`, and `TestPrunedFiringIsNotReportedAsMissed` in `internal/actor`.
