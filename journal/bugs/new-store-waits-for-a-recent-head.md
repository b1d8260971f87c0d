# Open: a new store waits for a recent head

- **Found by** long seed 2200058.
- **Symptom:** After a corruption, with one of two upstreams down and the other five slots behind, the node publishes no slot and fires nothing.
- **Cause:** Without a stored spec, a slot duration is used only once a recent head fits it. A head that stays behind never does.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/new_store_beside_a_lagging_upstream` is expected to fail.
