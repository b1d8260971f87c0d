# Open: only the last range of slots is known to be complete

- **Found by** a model developer and a model tester.
- **Symptom:** After a reboot, an upgrade, or a downtime or pause beyond the stored sets, earlier slots without duties read as `no_record`. If the sets were deleted, the slot of the stop has its proposal, lacks its later duties, and does not read so. Nor do a downtime's slots if only the sync committee's set was stored.
- **Cause:** The store keeps one time from which each duty has a record. Before it, a slot counts as complete if it has any record.
- **Rejected:** Calling every earlier slot `no_record`, which would make `dutyd quorum` list all of them as unknown after each reboot.
- **Not built:** A list of ranges in the checkpoint. It could not cover an upgrade, because 0.2.0 stores none.
- **Cost:** None.
- **Test:** The expected failures `TestSlotWithoutDutiesIsCompleteAfterALongDowntime` and `TestInterruptedSlotIsIncompleteWithoutAStoredSet` in `internal/actor`, and `TestDowntimeWithOnlyTheSyncSetIsNotComplete` in `scheduler`.
