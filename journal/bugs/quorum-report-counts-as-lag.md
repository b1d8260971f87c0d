# `dutyd quorum` counted as a lagging subscriber

- **Found by** the healthy run in `test/deploy`, in one run of seven.
- **Symptom:** A scrape during the command made `DutydSubscriberLagging` pending.
- **Cause:** The lag of every cursor was its distance from the current slot, also if it had requested only past slots.
- **Fix:** A cursor whose `to_slot` has begun when it subscribes has no lag.
- **Tried:** The test first waited two slots before it read the alerts, which only hid the fault.
- **Cost:** A stalled replay of past slots raises no alert.
- **Test:** `TestReplayOfPastSlotsHasNoLag` in `internal/eventlog`, and the healthy run without that wait.
