# The peak benchmark refused a gateway's partly expired batch

- **Found by** a run of `peak-gateway-400k` at a load average of 88, which failed because an aggregator event had 51 of 72 validators.
- **Cause:** The check merges a gateway's events by status, and required the first result to have all duties. A gateway reads the clock for each write of 32 KiB, which holds 51 or 52 events, so the deadline can pass inside a batch. That run's stream was not kept. Six streams that were stalled inside a batch of 5,000, with this release and `9805b366`, each received every duty once: about 3,000 `fired`, and the rest `expired`.
- **Fix:** At a gateway, the peak check accepts the first duties as `fired` if exactly the others follow as `expired`. Those still count in `events/duty_expired`.
- **Cost:** None. Every other case still requires whole batches.
- **Test:** `TestStreamCheckerRequiresEveryDutyOfAPartlyExpiredBatch` in `bench`.
