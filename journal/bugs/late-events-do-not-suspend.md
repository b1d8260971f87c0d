# A root fired although every upstream had announced another

- **Found by** long seed 2007251, traced by a model.
- **Symptom:** Both upstreams imported each block five slots late and answered the header with 503. Their events named a new final root, and the old root's proposals fired for at least 14 slots.
- **Cause:** An event is dated by the end of its slot, so a late one moves the view but gives no lease. A view without a lease votes for the root in use, and its own root was no rival. No probe succeeded, because the sync status replaced the header only after a 4xx or 501.
- **Fix:** A final root that has never had a lease suspends a root in use that has no supporter. After two server errors of the header in a row, the next attempt uses the sync status.
- **Failed attempts:** On paper, counting every unleased view for its own root lets an outvoted fork suspend the duties in an outage of all upstreams. Keeping the sync status for five minutes, as after a 404, lets one restart of a proxy degrade all probes.
- **Cost:** Old events of a fork stop the duties while no probe is answered.
- **Test:** `final_root_of_late_events_blocks_a_root_that_nothing_confirms` in `internal/core/testdata/contradictions.txt`, `TestSyncStatusStandsInForAHeaderThatKeepsFailing`.
