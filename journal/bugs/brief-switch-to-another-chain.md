# A proof of the chain covered responses of a node that had been replaced meanwhile

- **Found by** long seeds 9105027, 9105902 and 9106805, and short seed 7500016, traced by a model.
- **Symptom:** Another chain's sync duties fired. In 7500016 its proposal did, at a second switch.
- **Cause:** An input that names no known block waits for a later genesis. The address led to another chain for 0.1 to 1.5 s, and was back for that request. The sync committee was then used. An event made its roots known, so that the second switch needed no proof.
- **Fix:** A closed stream drops its held events. It also voids each lookup and sync committee that was requested before the upstream's next proof.
- **Rejected:** Voiding them at every closed stream. A proxy that closes it every few seconds would starve a slow lookup, so a close within a minute of another does not count.
- **Cost:** One more request, if a stream closes around a lookup or a sync request.
- **Limit:** A switch and its return inside one round trip are invisible without a stream, or beside one that keeps closing. [A repeated request](misrouted-sync-response.md) covers the sync committee.
- **Test:** `sync_committee_of_a_brief_switch_to_another_chain_is_not_used`, `second_switch_to_another_chain_is_detected`, and the plans `brief_switch_to_another_chain` and `sole_upstream_switches_to_another_chain_twice`.
