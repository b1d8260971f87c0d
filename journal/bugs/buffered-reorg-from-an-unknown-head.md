# A buffered `chain_reorg` returned a view to an old block

- **Found by** seed 7300464, traced by a model.
- **Symptom:** A proxy delivered a `chain_reorg` that was 87 slots old, and queries were answered under its head.
- **Cause:** Such an event counted as overtaken only if an event had named its old head.
- **Fix:** It also does if its slot plus its depth is below the head that a probe has shown.
- **Cost:** None.
- **Test:** `buffered_reorg_from_an_unknown_head_does_not_return_the_view_to_an_old_block` in `internal/core/testdata/recovery.txt`.
