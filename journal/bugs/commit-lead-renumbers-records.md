# With `--commit-lead`, a firing changed its ID, and a crash hid saved duties from a stream

- **Found by** a model tester.
- **Symptom:** A delivered firing was stored under another ID after a full disk. After a crash, a resumed subscriber got no event for a saved batch.
- **Cause:** A record that was saved ahead took the next sequence number. A later event overtook it, and only the unsynced outcome held its new ID.
- **Fix:** Such a record takes a sequence number from a range that is ordered by due time, with a gap below it for misses. If it waits for a vote while a later one is due, it is renumbered, and both are committed again before either is published.
- **Tried:** Never renumbering. In 200 seeds with a lead of 900 ms, sync duties then waited behind a contested root and 7 seeds failed instead of 3.
- **Cost:** With a lead, sequence numbers have gaps, and a record that overtakes another waits for one more sync.
- **Test:** `TestRecordThatWaitsForAVoteDelaysNoLaterOneAndKeepsItsID`, `TestFiringThatWasSavedAheadKeepsItsIDWithoutItsOutcome` and `TestRecordThatACrashCostsFollowsTheSubscribersCursor` in `internal/actor`.
