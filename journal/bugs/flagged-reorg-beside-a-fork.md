# An orphan fired although every upstream had left it

- **Found by** seed 9106132, traced by a model.
- **Symptom:** Two upstreams announced a reorg as optimistic, the third followed a fork, and the orphan's duties fired at the end of their window.
- **Cause:** A view that leaves under the flag votes for the root in use until a probe shows whether the flag lasts. That wait was skipped only if all views were flagged, and a merely contested root fires at its deadline.
- **Fix:** The root is suspended once no view that answers holds it. The shrunk plan fired an orphan under 17 of 60 seeds, and now under none.
- **Cost:** A duty whose deadline precedes the end of the flag is lost.
- **Open:** The plan's own seed, which passed before this fix, now fires under a wrong root in another way. The commit that changed this was not identified. The fork is in use there and one upstream holds it, so it fires until probes show that the flags of the majority have ended. No fix was tried. `TestLimits` has that seed.
- **Test:** `root_that_every_upstream_has_left_does_not_fire_while_a_flag_is_probed` in `internal/core/testdata/impaired_voters.txt`. `TestPlans/majority_flags_a_reorg_beside_a_fork`, with a seed that fails without the fix; its own had come to pass by timing.
