# The misses of the epoch before a start were not named

- **Found by** a model tester.
- **Symptom:** A node stopped in epoch 10 with the duties of epoch 11, and started in epoch 12. Epoch 11 had only `no_record` events, against the manual.
- **Cause:** A stored set counted only if the process verified a stored root, and it votes only on the last two boundaries.
- **Fix:** If no stored root is verified, the machine walks the headers from the verified root to the boundary before it (`pastRootSearch`).
- **Cost:** Up to one header request per block of an epoch, once per such start. On seeds 73000001 to 73000200, with the other fixes of misses, requests rose by 0.6%, canonical firings from 944,937 to 945,113, and early ones from 1,253 to 1,260. Firings under another root, stale answers and late firings did not rise. Older epochs stay unknown.
- **Test:** `TestDowntimeOfThePreviousEpochIsNamedFromItsStoredSets` in `scheduler`.
