# A handover moved validators to a node with another root for the next epoch

- **Found by** a model tester, on real processes.
- **Symptom:** The new node's beacon node had frozen or forked in the previous epoch. The move succeeded, and in the next epoch the cluster fired 3 of 55 attestations, and 41 that the chain did not have.
- **Cause:** The command compared only the current epoch's root, and accepted a frozen upstream because a halted chain freezes all.
- **Fix:** It compares the next epoch's root too, and accepts frozen upstreams only if the old node has no voting one either.
- **Cost:** A new node without validators has no root for the next epoch, so a recent fork of its only beacon node is not seen.
- **Test:** `TestChecksNameWhatIsWrongWithTheNewNode` in `internal/handover`.
