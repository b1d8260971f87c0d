# A rejected step in the last slot of an epoch voided its duties

- **Found by** a model tester.
- **Symptom:** A step of 9 s for 0.3 s made the attestations and aggregations `missed`, with the reason `reorg`.
- **Cause:** The epoch followed `Latest` of both clocks, and the vote on the current root ended for good.
- **Fix:** While two clocks are possible, the epoch follows the earlier one.
- **Cost:** None.
- **Test:** `corrected_step_into_the_next_epoch_keeps_the_current_roots` in `internal/core/testdata/clock.txt`.
