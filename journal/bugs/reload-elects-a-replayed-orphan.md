# A reload or a restart elected an orphan that an upstream was replaying

- **Found by** a model tester, by reading. A script confirmed it.
- **Symptom:** The orphan's definitions were answered as verified.
- **Cause:** Only the view knew the head from before the upstream's restart, and a reload replaces the views.
- **Fix:** While the root is suspended, the replayed branch is stored as a stalled branch up to that head.
- **Cost:** The loss of `lower-head-in-a-reconnect` outlasts a reload or a restart too.
- **Related lead:** The same tester suspected that the stalled branches grow without bound. They do not: an entry is dropped when its boundary leaves the two that the views hold.
- **Test:** `replayed_orphan_stays_blocked_across_a_reload_or_restart` and `lagging_branches_are_bounded_beside_a_lagging_upstream` in `internal/core/testdata/degraded_voters.txt`.
