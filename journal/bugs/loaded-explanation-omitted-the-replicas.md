# A loaded gateway's large explanation omitted the replicas

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** With 1,000,000 validators, two cores that queries saturated, and one list in progress, an explanation of all validators had status 200
  after 14 and 16 s, but no replica's firing. The earlier gateway had all of them in 5.5 s.
- **Cause:** The [bounds](../gateway-replays.md#lists-summaries-and-explanations) decode the three responses on one processor at the lowest priority,
  and that counted against the 12 s that were meant for a replica's read of the chain.
- **Fix:** A large explanation has 25 s, which still precedes a command's timeout. Both loads then gave every replica's firing,
  in 22 and 24 s with the merge and the response. A higher load can exceed the timeout again, and the manual says so.
- **Cost:** Beside two replicas that answer their status but not the request, a large explanation takes 25 s instead of 12.
- **Test:** `TestLargeExplanationKeepsTheReplicasAnswersAfterASlowTransfer`
