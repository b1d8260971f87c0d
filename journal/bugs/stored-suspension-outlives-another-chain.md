# Open: a stored suspension outlives the proof of another chain

- **Found by** long seed 2200040.
- **Symptom:** The only upstream switches to another chain, and the process restarts before it has stored the effect of that chain's genesis. Its known duties are `unresolved` until an upstream of its chain answers.
- **Cause:** Read from the trace: the other chain's probe [suspends the root, which is stored](restart-revives-withdrawn-root.md). The next process does not lift the suspension when it learns the genesis.
- **Why no fix exists:** In situation A, the probe's unknown roots are another chain's. In B they are a deep reorg's, and the address switches only during the restart, as after a wrong edit of the URL. Both processes get the same responses in A and B, so no stored field can tell them apart. Lifting the suspension fires an orphan's duties in B, which is worse than the silence in A.
- **Cost:** None; nothing has changed.
- **Test:** `TestLimits/reboot_follows_a_switch_to_another_chain` is A, and is expected to fail. `stored_evidence_conflict_by_a_reorg_survives_a_switch_to_another_chain` is B.
