# Host patterns ended when the daemon restarted

- **Found by** two model testers.
- **Symptom:** `FollowCommittees` and `WaitForDefinitions` returned `ErrUnavailable`. The latter also never woke after `Run` had ended.
- **Cause:** They took a failed query as final.
- **Fix:** They retry at the next event, and a waiter gets the error of `Run`.
- **Rejected:** Retrying on a timer: a stopped library returns the same error, so the pattern would never end.
- **Cost:** None.
- **Test:** `TestPatternsSurviveUnavailableQueries` and `TestWaitEndsWithRun` in `examples/host`.
