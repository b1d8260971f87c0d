# Open: a stop inside the commit lead omits the fenced validators' misses

- **Found by** a model tester.
- **Symptom:** With `--commit-lead 1s`, a stop between the attestations' commit and their due time left 5 of 8 without an event or a record. An addition's fence barred those five.
- **Cause:** The stop stores only the rows that were saved ahead, and the downtime's report skips a type that has any record.
- **Fix:** None was tried, for lack of time. The report would have to subtract the recorded validators, without adding those of a replaced root.
- **Test:** The expected failure `TestStopWithinTheCommitLeadReportsTheFencedDuties` in `internal/actor`.
