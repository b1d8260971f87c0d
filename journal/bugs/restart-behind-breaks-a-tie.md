# A restart behind handed a tie to a fork

- **Found by** seed 134.
- **Symptom:** Two of four upstreams followed a fork, and the canonical root won the tie by URL order. The first upstream restarted five slots behind with the same root, and the fork's duties fired.
- **Cause:** A tie went to the earliest upstream that was not stalled, although the third showed that the first one's root was no orphan.
- **Fix:** A root loses a tie only if all of its voters are stalled.
- **Cost:** If the first freezes on an orphan and another keeps extending that orphan, the two win against two canonical ones for 8 slots.
- **Test:** `TestPlans/first_of_four_restarts_behind_beside_a_fork_of_two`. The first half of `tie_between_lagging_upstreams_goes_to_the_first` had required the old result.
