# A new root in a buffered event left the other leases in force

- **Found by** the plan `buffered_event_opposes_the_leases_of_unreachable_upstreams` with seed 303.
- **Symptom:** Three of four upstreams had just failed, and the fourth announced a reorg right after a reconnect. Queries named the orphan for 190 ms, until that upstream had shown the genesis again.
- **Cause:** Its last probe had named no block. The event's root differed from that of the former head, and so counted as the old head of another backend, which ends no lease. That test is for responses: an event's roots belong to its own block.
- **Fix:** Only a response's root is compared with the head.
- **Follow-up:** With seed 326, an older response was buffered too, and its proof came first. It renewed the lease for 63 ms, because the event had found no lease to end. A buffered event with another root now outdates all earlier evidence.
- **Cost:** None measured.
- **Tests:** That plan, which now runs with 40 seeds.
