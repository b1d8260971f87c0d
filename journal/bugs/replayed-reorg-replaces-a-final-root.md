# A replayed chain_reorg let an old head replace a final root

- **Found by** long seed 9000480, traced by a model.
- **Symptom:** A node restarted 64 slots behind, and replayed a reorg of depth 2. Each head that it then passed became the root, and its duties fired.
- **Cause:** The event's old head was unknown, so the head from before the restart stood for it.
- **Fix:** After a reconnect, an unknown old head is at most the depth ahead of the new one.
- **Cost:** None seen. A replayed reorg whose depth reaches the boundary [suspends the root](restarted-upstream-replays-an-orphan.md).
- **Test:** `replayed_reorg_of_an_upstream_that_has_restarted_behind_replaces_no_final_root` in `internal/core/testdata/contradictions.txt`.
