# A handover refused the move away from a node with a frozen beacon node

- **Found by** a model tester of [that fix](handover-ignores-the-next-root.md), on real processes. No release had it.
- **Symptom:** The command blamed the healthy new node for its root of the next epoch. The cluster stayed, and fired 3 of 55 attestations. Before that fix it moved, and fired all.
- **Cause:** The comparison took the old node's root as correct, even if all of its upstreams were frozen.
- **Fix:** The old node's next root counts only while one of its upstreams votes.
- **Cost:** None known.
- **Test:** `TestMoveFromANodeWithFrozenUpstreamsIgnoresItsNextRoot` in `internal/handover`.
