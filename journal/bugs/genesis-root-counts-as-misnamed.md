# After an empty first epoch, the third one's first duties were lost

- **Found by** a model, on real processes: a start before the genesis lost the proposal of slot 8 in 3 of 36 runs, with epochs of 4 slots.
- **Symptom:** Epoch 2 was not resolved ahead, and then not until the next probe.
- **Cause:** An upstream counts as misnaming its roots if it names one for two boundaries while its head lies between them. The genesis block is in epoch 0 and is also R(0), so a right answer counted.
- **Fix:** A head in slot 0 is not between the boundaries.
- **Cost:** None.
- **Test:** `genesis_block_is_the_root_of_an_empty_first_epoch` in `internal/core/testdata/unseen_changes.txt`.
