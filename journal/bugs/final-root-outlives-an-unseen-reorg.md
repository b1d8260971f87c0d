# A final root fired after a silent reorg to before its boundary (partly open)

- **Found by** seeds 9104247 and 9105622, traced by a model.
- **Symptom:** The orphan's duties fired until a block followed the boundary.
- **Cause:** A head before the boundary without a `chain_reorg` always counted as a restart behind, after which the final root is right.
- **Fix:** The root is suspended where a restart is ruled out. Either every view that held it moved back while its stream stayed open and no probe failed, and 20 responses since its last event agree. Or most upstreams have another block in the last slot before the boundary, which is no ancestor of the root.
- **Result:** Of 60 seeds of the two shrunk plans, 60 and 13 were wrong, and 29 and 7 are. The first plan's violations fell from 2,190 to 350. Counting dutyd's own closing of a silent stream as a possible restart left 940.
- **Regressions:** Three restarts behind were taken for such a reorg, and lost duties: one during a slow reconnect (seed 9100177), and two of a model tester, whose stream stayed open while probes hung or got 503. Each counts as a possible restart now. One that meets no probe and closes no stream cannot be recognized (`restart-between-probes`). The last block's rule also suspends the right root if a node restarts on an orphaned last block (`restart-on-an-orphaned-last-block`). That has the same input, and stays.
- **Cost:** The duties meanwhile are lost, also in empty slots if a balancer moves all requests, but not the stream, to a backend that is before the boundary.
- **Open:** After a downtime, or without an open stream, an older head gives the same responses in both situations. A suspension there would stop the duties at each restart of a host whose beacon node comes back behind. Only a request for the root's own header could separate some of them. The first plan has open but lossy streams, and its remaining failures were not traced.
- **Test:** `final_root_does_not_fire_after_a_silent_return_to_before_the_boundary` and `stored_final_root_does_not_fire_beside_another_last_block` in `internal/core/testdata/degraded_voters.txt`. `TestKnownBugsOfTheVote` and `TestLimits` have the open part.
