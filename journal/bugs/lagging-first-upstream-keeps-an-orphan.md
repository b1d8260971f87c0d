# A first upstream that imported each block slots late kept an orphan

- **Found by** a model tester.
- **Symptom:** After the second had announced a reorg, the orphan won again at each block of the first.
- **Cause:** A `chain_reorg` discarded the imports that showed the stall.
- **Fix:** They now count for a view that moves forward. A view that reaches the orphan's last block a slot late stays stalled until its next block.
- **Checker:** It gave the first upstream the tie for 1 s after each import, however old the block (seeds 9100443, 9001738). That requires this bug, because a fork and a reorg give the same input. Only a current block counts now.
- **Open:** If the second has no event stream, its last blocks before the reorg are never seen. With 4 slots of lag, 32 duties of the orphan fire instead of 64 (`lagging-first-beside-a-second-without-a-stream`).
- **Cost:** A lagging first upstream now also loses to a second that forks, as a frozen one does. Neither is healthy then.
- **Test:** `upstream_that_imports_each_block_slots_late_does_not_keep_an_orphan` and the next two in `internal/core/testdata/stalls.txt`.
