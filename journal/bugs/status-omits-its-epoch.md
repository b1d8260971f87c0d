# In an epoch's last 500 ms the status had no sets of its own epoch

- **Found by** the command's tests, which failed in 2 of 44 runs.
- **Symptom:** `epochs`, `dutyd_dependent_root_info` and the current `dutyd_epoch_resolved` lacked the epoch that `epoch` named.
- **Cause:** `epoch` follows the estimate, and the list followed `latest`.
- **Fix:** The list keeps an epoch's sets until the estimate leaves it. A process that starts in that time has none, because the epoch's last deadline has passed.
- **Cost:** None.
- **Test:** `status_lists_an_epoch_until_the_estimate_leaves_it` in `internal/core/testdata/clock.txt`.
