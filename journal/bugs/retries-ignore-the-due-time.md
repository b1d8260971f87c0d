# Retries came too late, or too often

- **Found by** model testers, with real processes and with Lodestar.
- **Symptoms and causes:**
  - The backoff of a discarded prefetch went on into its epoch, and delayed the first proposal by up to 3 s.
  - After a reorg, duty routes that lagged behind the stream were retried after up to 3 s, past a deadline.
  - Each task retried a 429 on its own, which made two requests per second.
  - A future due time moves with each estimate of the clock. That counted as urgency, and one slow prefetch was sent 25 times.
- **Fix:** Only a due time that moves into the past is urgent, and it ends the backoff. For one lease after a reorg, a set under another root is polled within 0.75 s, or twice its latency. After over 16 responses in a row with 429, an upstream's tasks share one backoff.
- **Failed attempt:** Polling without an end. Where the routes lag for over a lease, their responses elect the orphan again, and did so sooner: 147 firings under another root instead of 88, in 200 aimed plans.
- **Follow-up:** That backoff also held routes without a rejection. With 429 on the sync route only, the attesters were requested up to 2.9 s after a reorg, and 5 of 16 real processes lost attestations. Only the rejected routes now share it.
- **Cost:** Up to four times the requests for a set while its route lags. After a long run of 429, a request on a rejected route can wait 3 s.
- **Tests:** The last five in `internal/core/dispatch/dispatch_test.go`.
