# An optimistic fork won a vote in three ways

- **Found by** seeds 9000079, 9100762 and 9107851, traced by models.
- **Symptom:** The fork's duties fired and were answered.
- **Cause:** A flagged view voted for any root that another had validated, and so won a tie. A sync status from another backend cleared the flag. And a flag on the root in use was probed only after a lease.
- **Fix:** A flagged view that leaves the root votes only with most of the views. While the views differ, a flag is probed at once, and ends only after 20 answers that name no block.
- **Cost:** Beside such a balancer, duties wait until the end of their window (seeds 9101643, 9100191). A model tester showed that the 20 answers also delay the reorg of a healthy upstream that flags every event. [They are sent in rounds now](flagged-events-without-headers.md).
- **Test:** `optimistic_upstream_does_not_win_a_tie_for_a_validated_fork` in `internal/core/testdata/undecidable.txt`. `TestPlans/fork_in_use_becomes_optimistic` and `TestPlans/sync_status_of_another_backend_follows_an_optimistic_fork`.
