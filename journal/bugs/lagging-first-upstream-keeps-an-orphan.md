# A first upstream that imported each block slots late kept an orphan

- **Found by** a model tester.
- **Symptom:** After the second had announced a reorg, the orphan won again at each block of the first.
- **Cause:** A `chain_reorg` discarded the imports that showed the stall.
- **Fix:** They now count for a view that moves forward. A view that reaches the orphan's last block a slot late stays stalled until its next block. So does one that [catches up](catch-up-spends-attestations.md) beyond the blocks that a second without a stream has shown.
- **Checker:** It gave the first upstream the tie for 1 s after each import, however old the block (seeds 9100443, 9001738). That requires this bug, because a fork and a reorg give the same input. Only a current block counts now.
- **Regression:** A model tester showed that a canonical upstream with a steady lag never restored a root that a fork had replaced. A catch-up now counts only for one lease duration of blocks beyond the last known one (`lagging_upstream_that_extends_a_replaced_branch_restores_its_root`).
- **Cost:** A lagging first upstream now also loses to a second that forks, as a frozen one does. Neither is healthy then. Its arrival at an orphan's last block looks like a catch-up in empty slots beside a fork. Keeping the second's root there fired a fork (seed 7300651), so nothing fires until its next block (`late-import-of-a-last-block`).
- **Test:** `upstream_that_imports_each_block_slots_late_does_not_keep_an_orphan` and the next two in `internal/core/testdata/lag.txt`.
