# A fallback with early heads stopped firing until the first upstream answered

- **Found by** a model tester.
- **Symptom:** After a restart beside a first upstream with a latency of 2.8 s, 0 of 3 batches fired.
- **Cause:** The majority was one of the upstreams that had answered. A reload and one failed probe had the same effect.
- **Fix:** A pending upstream counts as not early, and one that fails keeps its vote for two slots plus 3 s.
- **Cost:** A slow clock is stopped that much later if only a minority answers.
- **Test:** `TestEarlyFallbackDoesNotStopTheClockWhileTheOtherUpstreamCanStillAnswer`.
