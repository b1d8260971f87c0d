# A slow majority that restarted behind cost a slot

- **Found by** the check of convergence, in 1 of 700 seeds, and traced by a model.
- **Symptom:** Two of three upstreams took 1.5 s per request and restarted 64 slots behind. One slot's duties were `unresolved` beside the healthy third, in 5 of 60 timings.
- **Cause:** A late response named an old head after the view had passed the boundary. That rival suspended the root by URL order, although its view was 31 slots behind, and would have had no vote.
- **Fix:** A rival that can be an old head does not count if its upstream was 8 slots behind a supporter. None of the 60 timings fails.
- **Cost:** None.
- **Test:** `TestPlans/slow_majority_restarts_behind`.
