# A cluster with only sync duties counted as idle (partly open)

- **Found by** a model tester.
- **Symptom:** Its validators had exited, three operators were down, and `dutyd quorum` exited with 0.
- **Cause:** Only active validators counted.
- **Fix:** One with a recent sync message counts too. **Open** in Prometheus, which has only the number of active validators.
- **Cost:** None.
- **Test:** `TestClusterOfAnExitedSyncCommitteeMemberIsNotIdle` in `internal/inspect`.
