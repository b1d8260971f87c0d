# An upstream's restart behind ended the suspension of an orphan

- **Found by** seed 9300057, traced by a model.
- **Symptom:** A root had been suspended for 27 slots beside a split balancer. Its proposals fired once that upstream restarted 64 slots behind.
- **Cause:** The old head replaced the final rival by a provisional one, which contradicts nothing.
- **Fix:** If final rivals have been named before and after a new block, the root stays withdrawn until evidence confirms one. A single final rival can come from a probe that straddles the restart, and still ends.
- **Failed attempt:** Requiring the same rival twice missed the seed, whose two backends named two other roots in turn.
- **Cost:** Duties are lost until that upstream has passed the boundary again.
- **Test:** `restart_behind_does_not_end_the_evidence_conflict_by_a_persistent_candidate_root` in `internal/core/testdata/degraded_voters.txt`.
