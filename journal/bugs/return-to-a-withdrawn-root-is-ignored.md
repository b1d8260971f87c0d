# A response during a reconnect did not end a lease

- **Found by** seed 7400801, traced by a model.
- **Symptom:** The only upstream left a fork by a restart. The fork was answered for 33 ms after a response had named the old root.
- **Cause:** A withdrawn root counts only in a request from after a change of the stream. The reopening overwrote the time of the close.
- **Fix:** The first change since the reorg counts.
- **Cost:** None.
- **Test:** `response_between_the_close_and_the_reopening_*` in `internal/core/testdata/undecidable.txt`. `TestPlans/sole_upstream_restarts_behind_on_a_deep_fork`.
