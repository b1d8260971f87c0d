# A fast clock of a boot fired slots early, and the successor repeated them

- **Found by** long seeds 1004908, 1006696 and 9300694. It was a known issue.
- **Symptom:** A standby that was 5 s fast, or a rebooted node that was 48 s fast, fired duties of slots that had not begun. The next host's fence ended before them.
- **Cause:** A head stays current on a clock that is two slots plus 3 s fast, and it accepted the clock against every `Date` header. Beyond that, a tie of the headers admitted the clock.
- **Fix:** While most `Date` headers are behind a provisional clock, it is not accepted, and the interval spans both. Without a current head, a tie rejects the clock if the objector is synced by its own `Date`.
- **Failed attempt:** Rejecting the clock in the first case silenced a right one beside a cached `Date`, or an upstream that is 1.2 s slow. A tie that depended on who had the newest head lifted the rejection between two imports of a block.
- **Result:** 373 of 500 targeted plans repeated a duty. The first fix left 18, because a hung probe's `Date`, one just beyond a head's age, and one whose truncation hid the error counted for the clock. None is left.
- **Regressions,** found by a model tester: slow upstreams that were down outvoted a healthy one for good. That is fixed (`TestSlowDatesOfUpstreamsThatAreDownYieldToOneThatAnswers`). The tie's costs are [open](open-clock-limits.md).
- **Cost:** After a boot beside mostly slow upstreams, duties fire later by their error plus about 1 s, and are missed if that passes the deadline. The inputs are those of a fast clock. The checker allows it now; 2 of the 193 short seeds in 7300001 to 7302000 with such faults need that. Without a current head, a boot waits up to 3 s for an upstream that can tie.
- **Test:** `TestFastClockOfARebootSpansMostDateHeadersUntilEitherIsCorrected`, `TestSyncedUpstreamRejectsAFastClockThatOneOfTwoShares`, and the plans `first_date_hides_a_fast_standby`, `fast_standby_beside_a_hung_upstream`, `standby_is_fast_by_a_heads_greatest_age`, `standby_has_a_fast_clock`, `standby_has_a_clock_that_is_slots_fast` and `one_date_of_two_shares_a_fast_clock`.
