# Only the last range of slots was known to be complete

- **Found by** a model developer and a model tester.
- **Symptom:** If the sets were deleted, the slot of the stop had its proposal, lacked its later duties, and did not read as `no_record`. Nor did a downtime's slots if only the sync committee's set was stored. After a reboot or a long downtime, earlier slots without duties read as `no_record`.
- **Cause:** The store kept one time from which each duty has a record. Before it, a slot counted as complete if it had any record.
- **Fix:** A checkpoint also lists the earlier complete ranges. A slot between two of them is `no_record`, whatever records it has, and a replay still delivers those. A range can include a downtime whose report is unfinished, so a start cuts it at the last reported slot, and adds what its own report covers.
- **Rejected:** Calling every earlier slot `no_record`, which would make `dutyd quorum` list all of them as unknown after each reboot.
- **Regression:** A model tester stopped a start before its report was stored, and the covered downtime stayed `no_record`. The next report had begun its range at that start (`TestSecondRestartBeforeFuluLeavesNoGap`). The tester also found that the misses which a full disk had dropped were a gap only after a restart (`TestSlotWhoseMissesAStalledDiskHasDroppedIsIncomplete`). All slots of such a fault are now `no_record`.
- **Limit:** 0.2.0 stores no ranges, so its slots still count as complete if they have a record. Beyond 64 ranges, the oldest become `no_record`. After a pause of over 1,024 slots, so are the earlier empty slots until the next start.
- **Cost:** About 18 bytes per range and log, in an entry that earlier releases skip. The slots of a reboot's downtime are now `no_record` also if they have records.
- **Test:** `TestSlotWithoutDutiesIsCompleteAfterALongDowntime` and the three tests after it in `internal/actor`, and `TestDowntimeWithOnlyTheSyncSetIsNotComplete` in `scheduler`.
