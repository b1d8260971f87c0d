# A firing reached the old cluster after the reload had returned (partly open)

- **Found by** a model tester, as the remainder of [an earlier fix](commit-lead-keeps-old-cluster.md).
- **Symptom:** A validator changed its cluster during a slow sync, and the slot had no time for another. A host that had ended the old cluster's subscription at the reload's return lost the duty.
- **Cause:** The reload returned while a record with the old clusters was undecided.
- **Fix:** It waits until that record has fired, is voided or has the new clusters.
- **Rejected:** Delivering it to the new cluster without a second sync. After a kill, a start with the old list [has no evidence of that delivery](full-disk-unconfirms-firings.md), and delivers it to the old cluster's signer too.
- **Open:** The firing still goes to the old cluster. `TestMoveWithoutTimeForASecondSyncFiresInTheNewCluster` is expected to fail. It was at first removed with the fix, and a model reviewer had it restored.
- **Cost:** Such a reload, and any behind it, waits for the sync, at most for a slot. A query can show the new cluster before the return, and SIGHUP has no return to wait for.
- **Test:** `TestNothingFiresInAFormerClusterAfterTheReloadReturns` in `internal/actor`.
