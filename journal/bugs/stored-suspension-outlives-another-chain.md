# Open: a stored suspension outlives the proof of another chain

- **Found by** long seed 2200040.
- **Symptom:** The only upstream switches to another chain, and the process restarts before that chain's genesis has arrived. Its known duties are `unresolved` until an upstream of its chain answers.
- **Cause:** Read from the trace: the other chain's probe [suspends the root, which is stored](restart-revives-withdrawn-root.md). The next process does not lift the suspension when it learns the genesis.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/reboot_follows_a_switch_to_another_chain` is expected to fail.
