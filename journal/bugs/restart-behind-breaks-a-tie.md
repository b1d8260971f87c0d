# Open: a restart behind hands a tie to a fork

- **Found by** seed 134.
- **Symptom:** Two of four upstreams follow a fork, and the canonical root wins the tie by URL order. The first upstream restarts five slots behind with the same root, and the fork's duties fire.
- **Cause:** Read from the trace: the older head costs that upstream the tie, although its root is final and unchanged.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/first_of_four_restarts_behind_beside_a_fork_of_two` is expected to fail.
