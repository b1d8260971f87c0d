# Open: a slow majority that restarts behind costs a slot

- **Found by** the check of convergence, in 1 of 700 seeds.
- **Symptom:** Two of three upstreams take 1.5 s per request and restart 64 slots behind. One slot's duties are `unresolved` beside the healthy third, in 2 of 12 timings.
- **Cause:** Not traced.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestLimits/slow_majority_restarts_behind` is expected to fail.
