# A first upstream that imports one block late loses a tie to a fork (open)

- **Found by** seeds 7400731 and 7400763, traced by a model.
- **Symptom:** The first of two upstreams had no working stream, and imported a block about 2 s after the second. The second forked in between. The fork's duties fired and were answered, also for up to 6 s after the first had caught up.
- **Cause:** A view that has missed a block of its own branch for 1 s loses ties. Until it imports that block, it gives the same input as a node that froze before a reorg. After that, nothing probes it until its lease ends.
- **Fix:** None was tried, for lack of time. Polling a stalled view while its stall decides a vote would shorten the second part.
- **Test:** `late-import-loses-a-tie` in `internal/core/testdata/known_bugs/vote.txt`, as an expected failure.
