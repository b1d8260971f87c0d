# A node whose syncs miss every deadline was ready between its duties

- **Found by** a model tester, on real processes.
- **Symptom:** A replica with few validators and a slow disk was `voting` after each slot without a duty. `maintenance --gateway --wait` waited for that instant, and the signer then got 0 of 3 attestations.
- **Cause:** The fault was recomputed at each deadline from that slot's duties alone.
- **Fix:** It lasts until a commit takes under half of the narrowest window. In slots without one, an empty commit tests the disk.
- **Cost:** One sync per slot while the fault lasts. A disk that stays at over half a window is not ready, although some duties fire.
- **Test:** `TestSlowStoreIsReportedInSlotsWithoutDutiesUntilItRecovers` in `internal/core/firing`.
