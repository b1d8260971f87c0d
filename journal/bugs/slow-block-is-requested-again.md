# A slow block was requested again every 3 s

- **Found by** a tester of the [sync aggregates](../sync-aggregates.md), on real processes with mock upstreams. It was never released.
- **Symptom:** In a split, a block that took 10 s was requested four times from one upstream.
- **Cause:** A block's response reports no progress, so it counted as lost after 3 s.
- **Fix:** An upstream has one request for a block at a time. Other upstreams with that head are still asked.
- **Cost:** A hung request is not repeated, so that branch waits for its next head.
- **Test:** `slow_block_is_requested_once`.
