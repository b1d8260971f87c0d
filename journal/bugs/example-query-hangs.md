# A query on a dead connection stopped two examples

- **Found by** a model that read the code.
- **Symptom:** `FollowCommittees` subscribed to no further subnet, and `WaitForDefinitions` did not return even after the duty had fired.
- **Cause:** Their queries had only the caller's context. The client's idle timeout covers streams, not queries.
- **Fix:** `runQuery` repeats a query after 3 s, and doubles that timeout each time.
- **Failed attempt:** A fixed timeout that returned `duty.ErrUnavailable`. `FollowCommittees` then began the epoch again, and a model tester's 1.5 Mbit/s link got 2 of 64 slots.
- **Cost:** A query that needs over 3 s takes up to three times as long.
- **Test:** `TestFollowCommitteesSurvivesAQueryThatHangs`, `TestFollowCommitteesAdvancesOnASlowLink` and `TestWaitSurvivesAQueryThatHangs` in `examples/host`.
