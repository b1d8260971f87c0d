# A standby with a slow clock repeated duties although the `Date` headers showed its error

- **Found by** long seeds 1009762 and 1009790. It was a documented limit.
- **Symptom:** A standby whose clock was 5 s slow repeated the primary's last slots.
- **Cause:** After empty slots no head is early, so the clock was used, and it alone dated the fence.
- **Wrong guess:** That dating fences by `Date` would let one wrong upstream silence a node. A bounded lead only delays it.
- **Fix:** While most headers are ahead of the clock, by up to two slots plus 3 s, a fence covers their latest time. That holds for as long after its request, so an upstream that jumps ahead later revives nothing.
- **Cost:** A right clock beside fast upstreams is fenced longer by their lead and about a second, and for an epoch's attestations if that crosses its start. That cost duties in 6 of 300 long seeds and 1 of 1,000 short ones. A first version let the first answer of three decide; those figures are its own. The checker's fence has the same extension.
- **Limit:** Upstreams that share the error or send no `Date`, and a firing from stored sets before any of them answers.
- **Test:** `TestFenceOfASlowClockCoversTheDateHeaders` and `TestDateHeadersThatLeadOnlyLaterReviveNoFence` in `internal/actor`, `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead` in `internal/clock`, and the plan `standby_has_a_slow_clock`.
