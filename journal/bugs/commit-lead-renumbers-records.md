# With `--commit-lead`, a firing changed its ID, and a crash hid saved duties from a stream

- **Found by** a model tester.
- **Symptom:** A delivered firing was stored under another ID after a full disk. After a crash, a resumed subscriber got no event for a saved batch.
- **Cause:** A record that was saved ahead took the next sequence number. A later event overtook it, and only the unsynced outcome held its new ID.
- **Fix:** Such a record takes a sequence number from a range that is ordered by due time, with a gap below it for misses. It is never renumbered.
- **Cost:** With a lead, sequence numbers have gaps, and a saved record that waits for a vote or a sync delays the slot's later ones.
- **Test:** `TestFiringThatWasSavedAheadKeepsItsIDWithoutItsOutcome` and `TestRecordThatACrashCostsFollowsTheSubscribersCursor` in `internal/actor`.
