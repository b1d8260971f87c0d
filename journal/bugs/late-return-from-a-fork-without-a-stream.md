# Open: duties are late after a rate-limited balancer leaves a fork

- **Found by** the check of convergence, in 1 of 700 seeds.
- **Symptom:** The only upstream has no event stream and a rate limit. Four slots after one of its backends has left a fork, proposals fire up to 8 s late or are lost, in 2 of 12 timings.
- **Cause:** Not traced.
- **Fix:** None was tried, for lack of time.
- **Cost:** None; nothing has changed.
- **Test:** `TestLimits/rate_limited_upstream_without_a_stream_leaves_a_fork` is expected to fail.
