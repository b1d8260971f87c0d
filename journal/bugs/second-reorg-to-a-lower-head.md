# The second of two reorgs to lower heads was ignored

- **Found by** a model tester.
- **Symptom:** After returns from block 88 to 87 and to 86, the proposals of 87 fired until the next block.
- **Cause:** The first reorg kept the root, so it stayed final, and the second looked like a restart behind.
- **Fix:** A `chain_reorg` to a head before the boundary makes the view's root provisional.
- **Cost:** None.
- **Test:** `second_reorg_to_a_lower_head_is_followed` in `internal/core/testdata/recovery.txt`.
