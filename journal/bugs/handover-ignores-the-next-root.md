# A handover moved validators to a node with another root for the next epoch

- **Found by** a model tester, on real processes.
- **Symptom:** The new node's beacon node had frozen or forked in the previous epoch. The move succeeded, and in the next epoch the cluster fired 3 of 55 attestations, and 41 that the chain did not have.
- **Cause:** The command compared only the current epoch's root, and accepted a frozen upstream because a halted chain freezes all.
- **Fix:** It compares the next epoch's root too, and accepts frozen upstreams only if the old node has no voting one either. A new node without that root, as one without validators, requests it in its trial request.
- **Cost:** A move away from a node whose beacon nodes vote for a fork is refused too, because two statuses do not show which branch is canonical. One upstream with the expected root satisfies the trial request, even if another wins the vote.
- **Test:** `TestChecksNameWhatIsWrongWithTheNewNode` and `TestNewNodeWithoutValidatorsIsRefusedForItsNextRoot` in `internal/handover`.
