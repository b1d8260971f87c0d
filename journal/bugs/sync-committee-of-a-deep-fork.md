# The sync committee of a deep fork outlived the reorg

- **Found by** a model tester, from the code.
- **Symptom:** After all upstreams had left a fork that was a sync committee period deep, its sync duties fired for up to two epochs.
- **Cause:** A vote was withdrawn only if its upstream was outvoted or its stream closed.
- **Fix:** An upstream votes again after a `chain_reorg` of that depth. Without a working stream the depth is unknown, so it does at each change of the attestations' root.
- **Tried:** Voting again at every such change. In `TestFleetStartsAndRefetchesWithoutRetryStorm` the p99 after a reorg was 4.2 s, against a limit of 3.75 s.
- **Replaced test:** The expected failure changed the committee by a reorg of 140 slots in a period of 8,192, which no chain does. Its successor has a period of 4 epochs.
- **Cost:** One sync request per upstream after such a reorg. The old committee stays in use until the answer.
- **Test:** `sync_committee_is_requested_again_after_its_upstreams_leave_a_fork` and `sync_committee_is_requested_again_after_a_reorg_of_unknown_depth`.
