# Open: a reorg back to a branch that was just left loses duties without its head event

- **Found by** a model tester, in random runs. A script confirmed it.
- **Symptom:** Nothing fires until the next head event, or until one lease after the first reorg.
- **Cause:** A `chain_reorg` names no roots, and for one lease no response restores a root that the stream has left.
- **Why it stays:** A second reorg to a third branch, with duty routes that still lag on the first, gives the same input. Believing them would fire an orphan.
- **Refuted part:** A `chain_reorg` whose depth only overstates its reach loses no duty. Queries are `unresolved` until the next block.
- **Test:** `TestKnownBugsOfTheVote`, and `reorg_without_a_head_event_that_keeps_a_root_costs_no_slot` in `internal/core/testdata/impaired_voters.txt`.
