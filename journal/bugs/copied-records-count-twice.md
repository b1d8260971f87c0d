# A restored copy of another replica's store was a second vote

- **Found by** a model tester, on real processes. The model then showed the same for misses.
- **Symptom:** Duties of a fork replayed as `expired`, and the duties that had fired had no event.
- **Cause:** Votes were distinct if their URLs and replica IDs were, and a restored store gets a new ID.
- **Fix:** Two histories with the same record are one voter, and so are two equal live votes. A miss names no process, so a replica ID now ends with its creation time. Two histories without a firing are one voter if either is older than its ID.
- **Cost:** Such duties are `unconfirmed`. A slot without firings needs both other replicas once one is restored. An ID from 0.4.0 has no time, so its copied misses still count. Release 0.4.0 replaces a new ID, which is safe.
- **Test:** `TestRestoredStoreIsNoSecondMachine`, `TestCopiedRecordIsNoSecondLiveVote`, and `TestRebuildRules` in the model.
