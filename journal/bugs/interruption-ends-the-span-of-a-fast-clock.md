# A restart, a reload, a step or a slew ended the span of a fast clock

- **Found by** a model tester. It was a limit of [the span's first version](fast-clock-of-a-boot-repeats-duties.md).
- **Symptom:** After a reboot with a clock that is 5 s fast, a restart beside slow upstreams, or the time daemon's own slew, made proposals fire 2 to 4.5 s before their slot. A standby then repeated them.
- **Cause:** The span existed only in the `Date` headers in memory. After a large step or slew the clock was selected by the vote between two clocks, which ignores a `Date` that fits neither.
- **Fix:** The clock record has the span's earliest offset. It stands until answers to later probes decide the vote again, and the interval includes it while it spans a step. A wall clock that is selected after such a step is provisional again.
- **First version:** It let the offset expire after 3 s, and counted a hung upstream's old head for the clock. Three hung upstreams of four then accepted a clock that was 14 s fast.
- **Regression of the second,** found by a model tester: the offset stood while any `Date` fitted only by its latency, so beside responses of 4.5 s a corrected host stayed late. It now stands only while answers are missing (`TestCorrectionEndsTheUnionBesideAnUpstreamWithSlowResponses`).
- **Gaps** that the same tester found: a step before any current head dropped the offset; so did one upstream of three that shared the error, if the others refused connections at a restart, or if it alone selected the kept clock. A missing answer now counts as pending for two slots plus 3 s, like a failed upstream's vote, and the kept clock has the span while most headers contradict it (`TestUnionOfAFastClockWithoutACurrentHeadSurvivesAStepInAnOutage`, `TestMinorityThatSharesAFastClockDoesNotEndItsUnion`).
- **Regression of that repair,** found by long seed 9100444: the longer wait also applied to a boot's first vote, in which no header had been discarded, so one slow upstream and a silent one delayed a right clock. It now applies only after a restart, a reload or a step (`TestSlowDateAndAFailedUpstreamDoNotOutvoteARightOneAtABoot`).
- **Result:** Of 400 targeted plans, 28 repeated a duty and 4 do. In those, a `Date`'s truncation or a latency of 2.5 s hides an error of 2 to 3 s.
- **Limit:** After a restart, a response that takes longer than the clock is fast ends the span, as it would hide the error at the boot. That is the price of the regression's repair. Left to try: store the span's latest offset too, and narrow such a `Date` by both.
- **Cost:** None unless most `Date` headers were over 1 s behind at the boot. Then duties stay late through a restart in an outage, and after a correction until a probe is answered, or for up to two slots plus 3 s while most upstreams are silent. The clock record has one more field.
- **Test:** `TestUnionOfAFastClockSurvivesTheLossOfItsDateHeaders`, `TestCorrectionOfEitherClockEndsAnInterruptedUnion`, and the plans `step_interrupts_the_interval_union_of_a_fast_clock` and `step_of_a_fast_clock_beside_hung_upstreams`.
