# Only the last range of slots was known to be complete

- **Found by** a model developer and a model tester.
- **Symptom:** If the sets were deleted, the slot of the stop had its proposal, lacked its later duties, and did not read as `no_record`. Nor did a downtime's slots if only the sync committee's set was stored. After a reboot or a long downtime, earlier slots without duties read as `no_record`.
- **Cause:** The store kept one time from which each duty has a record. Before it, a slot counted as complete if it had any record.
- **Fix:** A checkpoint also lists the earlier complete ranges. A slot between two of them is `no_record`, whatever records it has, and a replay still delivers those. A range can include a downtime whose report is unfinished, so a start keeps it only as far as the store or its own report covers it.
- **Rejected:** Calling every earlier slot `no_record`, which would make `dutyd quorum` list all of them as unknown after each reboot.
- **Mistake:** At first a start cut every range at the last reported slot. A kill before the report was stored then left a covered downtime as `no_record` for good.
- **Limit:** 0.2.0 stores no ranges, so its slots still count as complete if they have a record. Beyond 64 ranges, the oldest become `no_record`. After a pause of over 1,024 slots, so are the earlier empty slots until the next start.
- **Cost:** About 18 bytes per range and log, in an entry that earlier releases skip. The slots of a reboot's downtime are now `no_record` also if they have records.
- **Test:** `TestSlotWithoutDutiesIsCompleteAfterALongDowntime` and the two tests after it in `internal/actor`, and `TestDowntimeWithOnlyTheSyncSetIsNotComplete` in `scheduler`.
