# A wrong step of 1.2 s was used at the first answer

- **Found by** long seed 9107274, traced by a model.
- **Symptom:** A clock that was 500 ms fast stepped 1.2 s ahead for 57 ms. A proposal, an attestation and a sync message fired 414 ms before their slot.
- **Cause:** The first probes selected the wall clock after 11 ms. One `Date` often fits such a clock, because it is truncated to seconds. The timed probes that can exclude it tested the span of both clocks, and their burst was available once per process.
- **Fix:** Until the selection is final, the interval spans both clocks while most headers fit the kept clock, and contradict the wall clock or await a timed probe. Those probes test the wall clock, and each step has its own burst.
- **Cost:** Beside upstreams whose clocks are not exact, a right correction of 1 to 2 s delays duties by its size for up to 3 s. At 2 s slots it loses them. No seed of 1,000 short and 300 long ones fails by that.
- **Not explained:** [The soaks' three early commits](../soak.md#release-020). They were inside their slots, and the first had no clock step within 200 s.
- **Test:** `TestSmallWrongStepIsNotUsedWhileAProbeCanExcludeIt` and `TestCorrectionThatTheFirstDateConfirmsIsUsedAtOnce` in `internal/clock`, and the plan `wrong_step_lasts_57_milliseconds`.
- **Second find:** A model tester fired a proposal 0.57 s early with a step that one of three upstreams shared, while the third was pending. That one now counts toward a doubt: `TestSmallWrongStepThatOneOfThreeSharesWaitsForThePendingUpstream`.
