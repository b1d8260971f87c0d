# After a restart, every earlier slot without duties read as `no_record`

- **Found by** a model tester.
- **Symptom:** After a rolling restart of a small cluster, `dutyd quorum` listed 24 of 32 slots as unknown.
- **Cause:** The store could not tell an empty slot that a process had served from one in a gap.
- **Fix:** A commit stores since when each duty has a record. A start continues that range if the stored sets cover its whole downtime, and otherwise begins a new one. So does an outcome that a failing disk has cost.
- **Rejected:** Deriving it from the logs' slot ranges, which also span gaps.
- **Mistake:** At first, a commit before the first slot event could move the range's end past a gap without its start. A test that failed in one run of four showed it. A model tester then found that the range also continued across a restore, and across sets that lacked added validators.
- **Limit:** Only the last range was kept, until [a later fix](one-range-of-complete-slots.md).
- **Cost:** One entry of about 10 bytes per log, which earlier releases skip.
- **Test:** `TestEmptySlotOfAnEarlierProcessLacksRecordsOnlyInAGap` in `scheduler`.
