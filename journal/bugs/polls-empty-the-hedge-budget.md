# Polls left no hedge for the probe that decided a vote

- **Found by** long seed 2000237, traced by a model.
- **Symptom:** The first of three upstreams forked. One probe of the healthy third took 3 s and was not hedged, so the fork won the tie and its proposal fired.
- **Cause:** At a median of 150 ms and a p99 of 3 s, the polls of a view that has missed a block spend tokens faster than successes add them.
- **Fix:** A poll, and a need's second or later hedge, leave one token.
- **Cost:** A budget that is nearly empty pays for one hedge fewer.
- **Test:** `TestOneTokenRemainsForTheFirstHedgeOfAnotherTask`.
