# A query on a dead connection stopped two examples

- **Found by** a model that read the code.
- **Symptom:** `FollowCommittees` subscribed to no further subnet, and `WaitForDefinitions` did not return even after the duty had fired.
- **Cause:** Their queries had only the caller's context. The client's idle timeout covers streams, not queries.
- **Fix:** `runQuery` turns 3 s without an answer into `duty.ErrUnavailable`, which both already retry.
- **Cost:** A link that needs over 3 s for one slot's duties never delivers them to these examples.
- **Test:** `TestFollowCommitteesOutlastsAQueryThatHangs` and `TestWaitOutlastsAQueryThatHangs` in `examples/host`.
