# A node with few validators stayed ready on a dead disk

- **Found by** a model's review of the code.
- **Symptom:** The disk was full or stalled, and the node was ready until its next duty had failed. With one validator that can take over an epoch.
- **Cause:** Only a commit tests the disk, and a slot without duties or outcomes had none.
- **Fix:** The maintenance of a slot without a commit requests an empty one, unless the next slot has duties. So it never competes with a known duty, and a fault shows within two slots.
- **Rejected:** A probe file that the maintenance syncs. A stall of it would block the outcomes without reaching the status, and it would not test the log.
- **Cost:** One sync and about 90 bytes per idle slot, which is 5 MB a week. A process with four validators syncs about three times as often. One with duties in every slot is unchanged.
- **Test:** `TestNodeWithoutDueDutiesIsNotReadyOnADeadDisk` in `internal/actor`.
