# A fallback with early heads stopped firing until the first upstream answered

- **Found by** a model tester.
- **Symptom:** After a restart beside a first upstream with a latency of 2.8 s, 0 of 3 batches fired.
- **Cause:** The majority was one of the upstreams that had answered. A reload and one failed probe had the same effect.
- **Fix:** A pending upstream counts as not early, and one that fails keeps its vote for two slots plus 3 s.
- **Cost:** A slow clock is stopped that much later if only a minority answers.
- **Test:** `TestEarlyFallbackDoesNotStopTheClockWhileTheOtherUpstreamCanStillAnswer`.
- **Replaced script:** The tester's script stopped the node for 1.5 s, and then failed with and without its trigger, with `history_unknown`. [A standby can fire in that time](short-standby-repeats.md) and leaves the same disk, so no scheduler may fire the slot. With a stop of 0.3 s and the aggregations due at 9 s, release 0.2.0 fires 0 of 3 batches, and this code 3 of 3.
- **Failed attempt:** The first fix left its call in the core out, so a failed probe still erased the vote. A model tester showed nine firings after their slot on a clock that was 8 s slow.
