# A fork's final root fired against a majority in empty slots

- **Found by** seeds 9000329 and 9002253, traced by a model.
- **Symptom:** Only a fork had a block after the boundary, and its duties fired until the chain's next block.
- **Cause:** A provisional root never replaces a final one, because its upstreams can have restarted behind.
- **Fix:** The final root is suspended if that majority has been followed since before the boundary, and has neither passed it nor moved back.
- **Failed attempt:** Without the majority, a frozen first upstream stopped the duties during an outage of the second. So did a majority that had been stalled for epochs (seed 9100157), which no longer counts.
- **Cost:** Those duties are lost, also if the majority is frozen and the final root is canonical.
- **Test:** `final_root_that_loses_to_heads_before_the_boundary_does_not_fire` in `internal/core/testdata/undecidable.txt`.
