# A stop added `no_record` misses to a slot that was served

- **Found by** a model tester.
- **Symptom:** After a stop in an epoch's first slot, the previous slot had `no_record` events. The same happened in any slot if a reboot followed, and to the slots before a skip of a long pause.
- **Cause:** A commit declared only the slots before the last published one as complete, and no commit followed a slot's end. The next process then needed that slot's sets, which the manifest had dropped.
- **Fix:** A commit covers each slot that the cursor has closed. One follows a stop in a slot without a commit. For a kill, the manifest that drops an epoch's sets also says that its last slot has ended without a miss. A commit after each epoch was built first, and dropped because it costs a sync. A skip ends the complete range at its own first slot.
- **Cost:** One more sync in about a third of the stops. After a kill and a reboot, the slot before the kill can still be unknown.
- **Test:** `TestStopBeforeASlotsFirstCommitAddsNoMissToThePreviousSlot` in `scheduler`.
