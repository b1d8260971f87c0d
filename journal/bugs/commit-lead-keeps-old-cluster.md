# A move between clusters within the commit lead fired in the old cluster

- **Found by** a model tester.
- **Symptom:** `dutyd records --cluster` listed a firing under the cluster that the validator had left. The old cluster's subscriber received it too.
- **Cause:** The check before the delivery applied removals and fences, but not clusters.
- **Fix:** A record that was saved ahead takes the clusters of the list in use when it is decided, and its outcome stores those rows. Without a lead, a move during the sync causes a second commit.
- **Rejected:** Changing only the outcome without a lead too. A restart can deliver that record again as committed, so two clusters' signers would receive it.
- **Cost:** One more copy of the slot's rows after such a move. Without a lead the firing waits for the second sync, and keeps the old clusters if any duty of the slot would then miss the deadline. [The reload waits for it](slow-sync-keeps-old-cluster.md).
- **Regression:** At first only the moved record's deadline counted. A model tester lost a slot's 13 attestations to a proposer's move, at 2 s slots and syncs of 400 ms (`TestMoveDuringASlowSyncCostsNoOtherDuty`).
- **Test:** `TestMoveWithinTheCommitLeadFiresInTheNewCluster` and `TestMoveDuringTheSyncFiresInTheNewClusterAlsoAfterAKill` in `internal/actor`.
