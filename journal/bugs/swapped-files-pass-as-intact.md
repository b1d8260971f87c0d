# Two kinds of damage passed, and a plain copy became corrupt

- **Found by** a model tester, with 436 damaged copies of a real store.
- **Symptoms and causes:**
  - A file of assignments or clusters with the content of another changed answers without a report. Nothing compared the content with the name.
  - `dutyd records` exited 0 for a closed log that ended at a frame, although it lacked records.
  - A start trimmed such a log, so its slots changed from `no_record` to `store_error`.
- **Fix:** Readers check the digest and the gap's end slot against the name. `records` exits 1 for each loss. A log that lacks frames keeps its free space.
- **Cost:** `records` also exits 1 for a plain copy that lacks records, where 0.4.0 warned.
- **Tests:** The last two in `internal/store/prune_limit_test.go`, and `TestRecordsFailsForAClosedLogThatEndsAtAFrame` in `cmd/dutyd`.
