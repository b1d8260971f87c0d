# A buffered `chain_reorg` started a new lease

- **Found by** seed 15972.
- **Symptom:** A proxy released a reorg's events six slots late while all requests hung. Queries were answered under its root, which a later reorg had orphaned.
- **Cause:** The event has no timestamp, and a reorg can lead to an old slot, so its lease started at its arrival.
- **Fix:** The lease starts at the later of two instants that the reorg can be dated by: the end of its slot, and the start of the upstream's last lease. The arrival still orders it against the probes. An earlier attempt ended the leases after every reorg to an old slot, and failed three scripts. The plan was wrong with 9 of 30 seeds, and is with none.
- **Cost:** After a reorg to a head that is over a slot old, the next probe comes earlier.
- **Tests:** `buffered_reorg_event_renews_no_lease` and `timely_reorg_event_to_an_old_head_needs_no_probe` in `internal/core/testdata/recovery.txt`, and the plan `buffered_reorg_event_renews_a_lease`.
