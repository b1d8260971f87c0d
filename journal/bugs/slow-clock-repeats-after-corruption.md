# A slow clock repeated the duties of a slot whose record was lost

- **Found by** long seed 9001354, traced by a model.
- **Symptom:** A corruption destroyed an aggregation's record, and the host rebooted with a clock 5 s slow. The aggregation fired again, after its slot.
- **Cause:** After two empty slots, the old head accepted the slow clock, which then dated the fence before the store's own last commit. The next head was early, and the `Date` headers were ahead, but an accepted clock stopped only at a second early head.
- **Fix:** The fence of a history loss covers the last commit, if that leads the clock by at most two slots plus 3 s.
- **Tried:** Stopping an accepted clock at one early head while most `Date` headers are ahead too. That ended the repeat by luck: the clock resumed after the slot, and reported the aggregation as missed. It was undone after a model tester showed that it stops a right clock: the upstream that imports an early block is the one with a fast clock.
- **Rejected:** Covering any last commit. A store whose clock was once days ahead would fire nothing for that long after each reboot.
- **Limit:** A repeat remains possible if all commits of the slot are lost, as after a wipe, and [no `Date` header shows the error](slow-standby-ignores-date-headers.md): `standby-with-a-wrong-clock`.
- **Search:** The rule had [one gap](second-fence-forgets-the-last-commit.md). Without it, 0.7 million states have no repeat. A fence that ignores the last commit or its epoch has a counterexample, as has an error above the bound.
- **Cost:** A reboot that corrects a clock that was up to two slots plus 3 s fast is fenced that much longer, and for the next epoch's attestations if that clock had reached it.
- **Test:** `TestFenceOfASlowClockCoversTheLastCommit` and `TestCommitOfAFarAheadClockDoesNotExtendAFence` in `internal/actor`, and the plan `slow_clock_follows_a_corruption`.
