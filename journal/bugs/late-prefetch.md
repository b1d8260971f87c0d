# The next epoch was fetched up to half an epoch late

- **Found by** a model tester.
- **Symptom:** An outage from early in an epoch cost the whole next one.
- **Cause:** The prefetch was spread over 3% to 45% of the epoch, 161 s on mainnet.
- **Fix:** It is spread over at most 45 s. The densest layout has 900 processes on an upstream that serves 120 requests/s. Their three requests each take 22 s, so they use half of it.
- **Tried:** A window that shrinks until the upstream slows down was considered and not built: it settles where the upstream is saturated, at the time of the epoch's first probes.
- **Cost:** 3.6 times the request rate in that window. An outage that begins in an epoch's first minute can still cost the next epoch. Only a fetch at the boundary precedes every outage, and that is the burst which the spread prevents.
- **Test:** `next_epoch_is_fetched_in_the_first_minute_of_the_current_one` in `internal/core/testdata/requests.txt`. `TestOutageFromAnEpochsFirstSlotDoesNotCostTheNextEpoch` is expected to fail.
