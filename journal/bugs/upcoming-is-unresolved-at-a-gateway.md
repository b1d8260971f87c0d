# A gateway's summary of upcoming duties was slow and unresolved

- **Found by** a survey of the limits with 1,000,000 validators.
- **Symptom:** `/v1/upcoming` took 2.4 s, and 43 of its entries were `no_quorum` beside three healthy replicas.
- **Cause:** It made up to 256 queries for whole sets, only to count them. Each set had 8 MB from each replica, and 30 ms to arrive.
- **Fix:** The gateway requests each replica's summary, and takes the values on which two agree. It queries only a slot that a summary lacks, because
  that replica's clock is in another one, and on which the others do not agree. That takes 8 ms.
- **Cost:** A summary names no root, so two replicas on different branches can agree on a count. One of them is healthy, so the count is right.
- **Test:** `TestUpcomingHasWhatTwoReplicasAgreeOn` and `TestUpcomingQueriesOnlyASlotThatOneOfTwoSummariesLacks`.
