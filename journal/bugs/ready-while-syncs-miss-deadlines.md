# The node was ready while slow syncs voided every attestation

- **Found by** a model tester.
- **Symptom:** With 2 s slots and syncs of 900 ms, no attestation fired in 10 slots, and `/readyz` was 200.
- **Cause:** Only a sync of over 1 s counted as stalled, and the window was 833 ms.
- **Fix:** A sync of over 100 ms that costs duties at a deadline is a store error for the next slot, unless a pause explains it.
- **Corrected:** In a start of 600 nodes, two resolved their duties just before a deadline, and were not ready for a slot on healthy disks. The threshold is now half of the narrowest window.
- **Tried:** Only the age of the sync in flight. In the tester's run, the attestations' sync began under 100 ms before the deadline, behind the proposal's.
- **Rejected:** Comparing the last sync with the windows. One slow sync would leave a node with few duties unready until its next commit.
- **Cost:** Readiness returns up to a slot later after a stall.
- **Test:** `TestNodeIsNotReadyInTheSlotAfterASlowSyncAbortsARecord` in `internal/actor`.
