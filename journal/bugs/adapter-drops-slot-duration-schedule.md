# The adapter dropped a scheduled change of the slot duration

- **Found by** a model tester.
- **Symptom:** 32 of 40 events fired after the end of their slot.
- **Cause:** `GetSpec` kept only scalars.
- **Fix:** It passes the schedule on as JSON.
- **Cost:** None.
- **Test:** `TestSlotDurationScheduleIsKept` in `adapters/eth2client`.
