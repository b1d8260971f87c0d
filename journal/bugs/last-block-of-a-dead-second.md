# A block that only a dead or optimistic second upstream had bars the first one's root (open)

- **Found by** a model tester. It is a cost of [keeping a stall](restart-revives-a-frozen-upstream.md).
- **Symptom:** Before Fulu, an epoch's proposals were `missed` until the chain's next block.
- **Cause:** The first upstream has missed a block of its branch, and such a view elects no root by itself.
- **Fix:** None. A first upstream that froze before that block gives the same input, and its proposals would be wrong.
- **Cost:** None.
- **Test:** The script of this name in `internal/core/testdata/known_bugs` is expected to fail.
