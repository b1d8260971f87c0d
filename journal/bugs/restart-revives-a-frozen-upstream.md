# A restart returns to the orphan of a frozen first upstream (open)

- **Found by** a model tester.
- **Symptom:** 87 wrong duties fired in two slots, although the previous process had followed the reorg.
- **Cause:** A stall is only in memory, and a stored root does not decide a tie.
- **Fix:** None was tried. A stored root that an upstream confirms could keep the tie until the rival's head moves.
- **Cost:** None.
- **Test:** The script of this name in `internal/core/testdata/known_bugs` is expected to fail.
