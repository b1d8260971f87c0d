# A stop added `no_record` misses to a slot that was served

- **Found by** a model tester.
- **Symptom:** After a stop in an epoch's first slot, the previous slot had `no_record` events. The same happened in any slot if a reboot followed, and to the slots before a skip of a long pause.
- **Cause:** A commit declared only the slots before the last published one as complete, and no commit followed a slot's end. The next process then needed that slot's sets, which the manifest had dropped.
- **Fix:** A commit covers each slot that the cursor has closed. One follows an epoch's last slot. A skip ends the complete range at its own first slot.
- **Cost:** One more sync per epoch. After a reboot, the slot before the stop can still be unknown.
- **Test:** `TestStopBeforeASlotsFirstCommitAddsNoMissToThePreviousSlot` in `scheduler`.
