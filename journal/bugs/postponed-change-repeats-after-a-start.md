# A wipe or a restart after a postponed change to shorter slots repeated slots

- **Found by** parameter plans 140000020 and 140000214.
- **Symptom:** Beside lagging or absent upstreams, the node runs ahead under a change that does not take place. After a wipe it fires sync duties again. After a restart it stores duties in slots that its subscribers have passed.
- **Cause:** A start waited for the earlier process's slot only after a history loss, and only if that was under two epochs ahead. The guess that no duty can fire further ahead was wrong for sync committees.
- **Fix:** Every start waits for that slot. The recorded slot stays while a conflict stops the cursor; plan 140100144 showed that a restart in the conflict otherwise discards the wait.
- **Cost:** A restart in that state loses the rest of the epoch that the earlier process had reached.
- **Test:** The scripts `slots_that_fired_far_ahead_do_not_fire_again_after_a_wipe` and `slots_that_were_published_early_are_not_published_again_after_a_restart`, and the latter's variant `…_in_the_conflict`, in `internal/core`.
