# An upstream that restarted behind replaced a final root with an old one

- **Found by** seeds 7500018, 2000313 and 9001735, traced by a model.
- **Symptom:** It replayed the blocks of an orphan, or a deep `chain_reorg`, and their duties fired.
- **Cause:** An event was believed however far its head was behind the one from before the restart.
- **Fix:** A final root is suspended, not replaced, while each winner is behind the head that it had when its stream closed. A `chain_reorg` that names that head ends this. The suspension lasts until a root has supporters: at first it ended with the winners' leases (seed 7400033).
- **Changed tests:** The checker had required the firings during that catch-up (seed 41, whose upstream replays the reorg to its fork 4 s after it has reached its former slot). `old_event_of_a_stream_that_closed_during_a_pause_does_not_override_probes` and `late_event_ends_the_orphaned_state_of_its_branch` had a head one slot lower after a reconnect, and now have an equal one.
- **Cost:** An upstream that leaves a fork by a restart is followed only once it has caught up, and a reorg to a lower head during a reconnect only at the next block (`lower-head-in-a-reconnect`). Both give the input of a replay.
- **Test:** `deep_reorg_that_a_restarted_upstream_replays_fires_nothing` and the next in `internal/core/testdata/undecidable.txt`. `TestPlans/backends_of_both_upstreams_restart_behind_a_reorg`.
