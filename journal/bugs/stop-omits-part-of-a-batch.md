# A stop inside the commit lead omitted the fenced validators' misses

- **Found by** a model tester.
- **Symptom:** With `--commit-lead 1s`, a stop between the attestations' commit and their due time left 5 of 8 without an event or a record. An addition's fence barred those five.
- **Cause:** The stop stores only the rows that were saved ahead, and the downtime's report skipped a type that had any record.
- **Fix:** The report subtracts the recorded validators. It adds nothing to a record of another root or without validators, and no validator that was added after the slot.
- **Cost:** None.
- **Test:** `TestStopWithinTheCommitLeadReportsTheFencedDuties` and `TestDowntimeAddsNoDutyToASlotThatWasServedWhole` in `internal/actor`.
