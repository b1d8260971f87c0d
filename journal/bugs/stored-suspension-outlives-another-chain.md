# Open: a stored suspension outlives the proof of another chain

- **Found by** long seed 2200040.
- **Symptom:** The only upstream switches to another chain, and the process restarts before that chain's genesis has arrived. Its known duties are `unresolved` until an upstream of its chain answers.
- **Cause:** Read from the trace: the other chain's probe [suspends the root, which is stored](restart-revives-withdrawn-root.md). The next process does not lift the suspension when it learns the genesis.
- **Considered, not built:** Until the genesis arrives, that probe equals a deep reorg's. Not storing the suspension would fire an orphan's duties if the upstream then fails. So would lifting every stored suspension beside another chain, as after a restart with a wrong URL. A fix needs the manifest to name the upstream whose unconfirmed evidence caused the suspension.
- **Test:** `TestLimits/reboot_follows_a_switch_to_another_chain` is expected to fail.
