# An orphan fired although every upstream had left it

- **Found by** seed 9106132, traced by a model.
- **Symptom:** Two upstreams announced a reorg as optimistic, the third followed a fork, and the orphan's duties fired at the end of their window.
- **Cause:** A view that leaves under the flag votes for the root in use until a probe shows whether the flag lasts. That wait was skipped only if all views were flagged, and a merely contested root fires at its deadline.
- **Fix:** The root is suspended once no view that answers holds it. The shrunk plan fired an orphan under 17 of 60 seeds, and now under none.
- **Cost:** A duty whose deadline precedes the end of the flag is lost.
- **Open:** At `2a228ec` the plan's own seed fired under a wrong root in another way. A model traced it. At 2 s slots every header of one canonical upstream fell into the 400 ms flag of a block, for over 3 s. It counted as optimistic, and the forked first upstream won the tie against the third. No commit caused that, and none fixed it: the seed passes at `5bc13b2` by the timing of its requests, as 92 others do. So the plan showed nothing, and a script has replaced it.
- **Why no fix exists:** Every response and event of that upstream has the flag for 3 s, as those of an upstream whose execution client has failed do. In situation A it is on the canonical chain. In B it follows the third upstream's fork, and the first is right. Keeping its vote fires the fork's duties in B. Ignoring a flag just after an import would let an upstream that imports invalid blocks quickly keep its vote for good.
- **Test:** `root_that_every_upstream_has_left_does_not_fire_while_a_flag_is_probed` in `internal/core/testdata/degraded_voters.txt`. `TestPlans/majority_flags_a_reorg_beside_a_fork`, with a seed that fails without the fix; its own had come to pass by timing. `TestKnownBugsOfTheVote/flagged-reorg-beside-a-fork` is the open part.
