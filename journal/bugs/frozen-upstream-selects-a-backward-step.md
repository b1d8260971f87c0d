# A frozen upstream made a wrong backward step accepted

- **Found by** the audit, by a model. It was a documented limit.
- **Symptom:** After a restart beside a frozen sole upstream and a step of -60 s, duties fired a minute after their slot. An upstream that lagged by a minute did the same without a restart.
- **Cause:** The old head was current on the slow clock, and counted for it although the upstream's `Date` fitted only the kept clock.
- **Fix:** Such an upstream abstains after a backward step, so the interval spans both clocks.
- **Tried:** Counting it from its next new head on left the lagging case open.
- **Cost:** A backward correction that most upstreams' clocks lack waits for theirs. That already held wherever the head is current on both clocks.
- **Test:** `TestFrozenUpstreamDoesNotSelectABackwardStep`, `TestLaggingUpstreamDoesNotSelectABackwardStep`.
- **Open:** If its `Date` is absent or shares the step, it still counts. [A later fix](lagging-upstream-admits-a-backward-step.md) excludes a large step by the earlier heads. `TestLaggingUpstreamThatSharesABackwardStepDoesNotSelectIt` is an expected failure.
