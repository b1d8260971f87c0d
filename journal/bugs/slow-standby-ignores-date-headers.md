# A standby with a slow clock repeated duties although the `Date` headers showed its error

- **Found by** long seeds 1009762 and 1009790. It was a documented limit.
- **Symptom:** A standby whose clock was 5 s slow repeated the primary's last slots.
- **Cause:** After empty slots no head is early, so the clock was used, and it alone dated the fence.
- **Wrong guess:** That dating fences by `Date` would let one wrong upstream silence a node. A bounded lead only delays it.
- **Fix:** While most headers are ahead of the clock, by up to two slots plus 3 s, a fence covers their latest time. That holds for as long after its request, so an upstream that jumps ahead later revives nothing.
- **Failed attempt:** The first answer decided. A model reviewer showed 28 misses instead of 7 after a reboot beside a healthy first upstream and a fast second one. A pending upstream now counts against the lead, and [the duties wait for it](firing-precedes-the-vote-on-a-date-lead.md).
- **Three gaps,** found by a model tester: the period expired during an outage before the fence had any date, so it now starts at that date (`TestDateHeadersTimestampAFenceAfterALongOutage`). `reboot_safe_until` ignored the lead (`TestRebootAdviceAllowsForTheDateHeaders`). A probe's latency of 18 s counted as lead and cost the next epoch; see [its repair](delayed-date-shortens-a-fence.md).
- **Cost:** A right clock beside fast upstreams is fenced longer by their lead and 1 to 4 s, and for an epoch's attestations if that crosses its start. The first version lost duties by that in 6 of 300 long seeds and 1 of 1,000 short ones. The checker's fence has the same extension.
- **Limit:** Upstreams that share the error or send no `Date`, and a firing before any `Date` shows the error.
- **Test:** `TestFenceOfASlowClockCoversTheDateHeaders` and `TestDateHeadersThatLeadOnlyLaterReactivateNoFence` in `internal/actor`, `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead` in `internal/clock`, and the plan `standby_has_a_slow_clock`.
