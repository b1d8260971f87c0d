# A fast clock of a boot fired slots early, and the successor repeated them

- **Found by** long seeds 1006696 and 9300694. It was a known issue.
- **Symptom:** A standby that was 5 s fast fired duties of slots that had not begun. The next host's fence ended before them.
- **Cause:** A head stays current on a clock that is two slots plus 3 s fast, and it accepted the clock against every `Date` header.
- **Fix:** While most `Date` headers are behind a provisional clock, it is not accepted, and the interval spans both.
- **Failed attempt:** Rejecting the clock in the first case silenced a right one beside a cached `Date`, or an upstream that is 1.2 s slow.
- **Result:** 373 of 500 targeted plans repeated a duty. The first fix left 18, because a hung probe's `Date`, one just beyond a head's age, and one whose truncation hid the error counted for the clock. One of the last kind is left (`limits/first_date_hides_a_fast_standby`). Awaiting the timed probes ended it, but cost a right clock its aggregations beside a sole upstream that is 1.2 s slow, so that was undone.
- **Regressions,** found by a model tester: slow upstreams that were down outvoted a healthy one for good. That is fixed (`TestSlowDatesOfUpstreamsThatAreDownYieldToOneThatAnswers`). A model reviewer showed a repeat after a wrong step in an outage, because a clock that spans the headers had no kept clock. It now has one (`TestWrongStepInAnOutageKeepsAClockThatCoversTheDateHeaders`). A rule for ties was [undone](open-clock-limits.md).
- **Cost:** After a boot beside mostly slow upstreams, duties fire later by their error plus about 1 s, and are missed if that passes the deadline. The inputs are those of a fast clock. The checker allows it now; 2 of the 193 short seeds in 7300001 to 7302000 with such faults need that.
- **Limit:** A head event accepts the clock if no `Date` follows within 3 s of the boot's first start. A model tester showed that, and [that a restart, a step or a slew ended the span](interruption-ends-the-span-of-a-fast-clock.md).
- **Test:** `TestFastClockOfARebootCoversMostDateHeadersUntilEitherIsCorrected`, and the plans `fast_standby_beside_a_hung_upstream`, `standby_is_fast_by_a_heads_greatest_age`, `standby_has_a_fast_clock` and `standby_has_a_clock_that_is_slots_fast`.
