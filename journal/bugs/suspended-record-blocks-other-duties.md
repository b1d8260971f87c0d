# A record under a suspended root cost the slot's sync duties

- **Found by** `TestPlans/old_events_wait_during_a_pause`, in 2 of 100 timings, traced by a model.
- **Symptom:** Sync messages and contributions, which depend on no root, were missed at their deadline.
- **Cause:** A root was suspended during a record's commit. The record waited until the deadline, and no event with a later ID could be published.
- **Fix:** Such a record is voided 100 ms and one commit before the deadline.
- **Cost:** The other duties still fire late. Voiding it earlier would lose an attestation whenever the root wins the vote.
- **Test:** `record_whose_root_is_blocked_during_its_commit_costs_no_sync_message` in `internal/core/testdata/contradictions.txt`.
