# A replay repeated one slot forever

- **Found by** a model tester.
- **Symptom:** A primary adopted the directory of a standby that had started later. A stream over their common slots sent 88,000 events with 7 IDs in 6 s, and `dutyd quorum` never ended.
- **Cause:** Another process's ID never hides the running process's events. After the standby's event, the search began again at the primary's.
- **Fix:** The search continues after the record of the last ID, if the slot has it. That also holds for a resumed cursor.
- **Cost:** None.
- **Test:** `TestAdoptedRecordsOfALaterProcessAreReplayedOnce` in `internal/eventlog`.
