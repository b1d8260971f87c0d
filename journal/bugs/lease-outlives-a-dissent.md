# Leases from before a reorg kept answering

- **Found by** seeds 61000837 and 61000120, and by a model's review.
- **Symptom:** Stale answers after an upstream had named the new root.
- **Causes:** A candidate root did not end the leases of a majority. A move between two other roots did not end the lease on the root in use. The previous epoch's set kept its last lease under a next root that another backend had supplied.
- **Fix:** Each new final candidate, and each move between final roots, ends the other leases. The previous epoch is answered only under a linked root.
- **Cost:** One probe of each upstream per new dissent. Without headers and events, the previous epoch is `unresolved` up to a lease earlier.
- **Tests:** The plans `reorg_without_events_ends_the_leases_of_a_majority` and `previous_epoch_needs_a_link_to_the_next_root`, and the script `move_of_the_second_between_other_roots_ends_the_lease_of_a_hung_first`.
