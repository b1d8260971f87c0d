# No clock replaces the wall clock

## Problem

In release 0.3.0, the clock from before a step could replace the wall clock. When the step was a correction, duties then fired after their slot on a host
whose clock was right. That defence, and the rules for a clock after a reboot, had six states, eleven flags and three separate votes, and 9 of the 13 known
issues of the clock came from it. The checker exempted wrong clocks, so nobody had counted what it gained in true time.

## Options

1. **Two bounds only**: stop after a step until a head is current, and stay within two epochs of the newest head. An earlier prototype of this fired late in
   90 of 800 seeds, against 60 for 0.3.0, and repeated a duty after a step of +20 s and a restore, because a head is current on that clock too.
2. **Eight rules** on top of it fired late in 41 of those seeds, but silenced a right clock after a correction without a current head.
3. **The union of the clocks that are not ruled out, and one vote.** This was built. The evidence of 0.3.0 stays, but it can only widen the interval.

## The rules and their counterexamples

| Rule | Without it |
|-|-|
| After a large movement, the interval covers the holdover clock too | Option 1's repeat |
| A slew towards the holdover clock ends the holdover only within `max-drift` of it | The wall clock is used while it is still up to 1.5 s off. On 400 seeds, firings after their slot rose from 3,808 to 4,367. With the rule, and a newer generator, they went from 3,535 to 3,531. |
| Before the acceptance, `Earliest` follows the `Date` headers that are behind | A standby with a fast clock fires a slot that no fence of its successor covers. |
| Those headers delay a duty only by what drift cannot explain | A sole upstream that is 2 s slow costs each aggregation at 6 s slots. No delay at all was not tried: a fence after a downtime now covers only what is due, so it would let a fast standby's aggregation repeat. |
| The record keeps the winning `Date` | A restart, a reload or a step lets a rejected clock fire. One offset replaces five flags, and the fences' own bookkeeping of a lead. |
| Two timely heads of one upstream refute slow `Date` headers | Two stale upstreams silence a right clock. One head is too little: a node that shares a step of an hour can import one block of that slot. |
| A timely head does not precede its slot by over an upstream's drift | Heads that arrived 1.5 s early on a slow clock confirmed it. |
| In a holdover, an upstream without a usable `Date` needs timely heads after the first 3 s | The loss of the only `Date` accepts the step that it had contradicted. |
| Without a current head, a `Date` accepts a forward step of over a slot plus 3 s only once the head is older by twice the step | At once, any three empty slots would accept a shared step. Never, and a correction beside a frozen upstream stays silent. Applied to smaller steps too, the wait silenced a right clock after a slew (`correction_among_empty_slots`). |
| Two consecutive heads bound the clock from below for good | A lagging upstream that shares a backward step confirms it. |
| A tie after a reboot goes to a slow `Date` whose own head is current on it, if that head is 8 slots old on the wall clock | Long seed 1004908 repeats a duty. An earlier attempt had no least age, and silenced a right clock in four empty slots. |
| The first answer after an outage makes the others pending again | One upstream of four that shared an error accepted it. |
| The proven time advances with the counter | An old head of a syncing upstream stops a clock that has been in use for epochs. |
| Timed probes of the `Date` | One header hides an error of 1.2 s four times in five. |

Wrong guess: a probe in each slot for every `Date` that was not fully inside the bounds. Right clocks at opposite ends of `max-drift` never are, so the steady
request rate rose. Only a `Date` that disagrees is probed that often.

## Results

Each pair differs only in this change. The seeds have 100 slots, and nobody traced them. `seeds run --wrong-clocks` adds the steps.

| | 800 seeds from 50000001, with steps | 800 seeds from 50000801, plain | 1,200 handovers |
|-|-|-|-|
| Firings before their slot | 14,418 → 12,565 | 902 → 893 | 1,065 → 996 |
| Firings after their slot | 7,238 → 6,796 | 174 → 334 | 521 → 512 |
| Plans with a repeat | 2 → 1 | 0 → 0 | 18 → 14 |
| Canonical firings | 1,834,991 → 1,785,650 | 1,868,242 → 1,867,046 | 997,465 → 994,075 |
| Firings under another root | 42,352 → 41,247 | 46,366 → 46,513 | 0 → 0 |
| Stale answers | 73,934 → 74,158 | 71,810 → 72,078 | 80 → 81 |
| Plans with a wrong firing or answer | 56 → 62 | 61 → 63 | 0 → 0 |

No plan in the table gained a repeat. One plain seed, 50000896, has 182 of the added late firings. In the debugging seeds, the largest such gains were steps of
-1.2 s that half of the upstreams or the sole one confirmed. The last three rows were not traced. A change of the probes changes each later latency, and two wrong
answers in 300 debugging seeds shrank to plans without a clock fault. For the same reason debugging seed 403 gained a repeat beside an unannounced standby; its
shrunk plan has no clock fault, and repeats without this change too.

The handovers are plans of 30 slots with one to three upstreams: a standby, a restore, a wipe or a reboot, on a clock that is 1.5 to 20 s off. In 40% of them one
upstream hangs, freezes or shares the error. The package went from 1,692 lines to 1,600 of at most 120 columns, and by 14% in bytes. A second pass found no rule
that could go without a counterexample of the table above.

## What stays open

- **A halt of the chain after a downtime of over two epochs.** The node observes the same as with a fast clock that its upstreams share, beside frozen heads. The
  cursor never returns, so the bound wins unless a time source confirms the clock. An untried alternative lets each slot without a block, in which the `Date` headers
  fit, add one slot to the bound. Every halt would then end, and a shared error of E would have to last for E without a block. It gives up the fixed bound.
- **The bound is now two full epochs**, where it was the end of the next epoch. A boot with a clock that is 1.5 epochs fast, beside a sole upstream without `Date`
  headers, therefore always fires early (`power_loss_follows_a_firing_on_a_fast_clock`: 54 more firings). A right clock beside a lagging upstream looks the same.
- **A standby whose clock is 2 to 2.7 s off** can be accepted by its first `Date`, before the timed probes. Five of the handovers repeat a duty that 0.3.0 did not,
  because its fence after a downtime covered whole slots, and the present one only what is due within 1 s. They repeat with the former clock too. Deferring the acceptance
  would delay proposals beside any upstream that is 1.2 s slow. A margin of 3 s in that fence is the untried alternative.
- **A backward step that half of the upstreams confirm** is accepted beside a timely one, although a head cannot show that a clock is not slow. Refusing that tie
  would lower the late firings, and keep a right correction in a holdover beside one upstream that has the former error.
- **Far-ahead `Date` headers stop a right clock that no current head has accepted** (seeds 9800061 of 1,000 slots and 9800610 of 500). A slow boot beside frozen upstreams
  looks the same. Where the same upstreams' headers fitted earlier, as in the second seed, remembering that would suffice. Ignoring them on any used clock could add repeats.
- **Long seed 2000833** still repeats: a standby that is 8 s fast beside an upstream without `Date` headers sees what a right one sees in empty slots.
- **A sole slow upstream still delays proposals** after a reboot, until its own head refutes its `Date`.
- **A restart while a `Date` leads** applies that lead to every fence of the boot, where 0.3.0 stored which of them had waited. It costs duties only if the lead
  takes a fence across an epoch's start.

## Tests that changed

Each keeps its fault. A test that asserted `kept_selected` now asserts a holdover: the interval covers true time and the wall clock, and the status reports it.
`wall_selected` and `wall_returned` became `accepted`. The others are:

| Test | Kind | Now asserts |
|-|-|-|
| `TestClockStepAcrossRestartsFiresInsideTheTrueSlot`, `TestClockFromBeforeAStepIsNotSlewedWithTheWallClock`, `TestFiringResumesWhenAWrongStepIsUndone` (was `TestClockStepsCostNoPromise`) | Given up | Safety, the alert, and firing after the correction |
| `TestIntervalContainsTrueTimeAcrossLargeSteps`, `TestProbeRejectsALargeStepUntilTheWallClockIsCorrected`, `TestSlewOfARejectedWallClockLeavesTheKeptClockRight`, `TestBackwardStepStaysRefutedUntilTheNextBlock`, `TestHoldoverOutlivesAMinoritysFutureBlock`, `TestHungUpstreamDoesNotDelayTheReturnOfTheWallClock`, `TestSourcesEndNoHoldover`, `TestStartInAHoldoverIsUnconfirmedUntilTheVoteEnds`, `TestNextProcessContinuesTheRecordedClock`, `TestMinorityThatSharesAFastClockDoesNotEndItsSpan` | Given up | No firing on the holdover clock alone |
| `TestWallClockThatWasSlewedToTrueTimeIsUsedAgainAfterAWrongStep`, `TestUndoneStepRestoresTheWallClocksLastSetting` (were `TestKeptClock…TheWallClocksLastSetting`) | Given up | Nothing fires during the step, and the clock is right after it |
| `TestMinorityThatSharesTheErrorOfARebootDoesNotAdmitTheClock` with a future block | Given up | The majority answers within 1 s. `TestLateMajorityStopsAFastClockThatAFutureBlockHasSupported` has the former delay of 1.4 s: the clock is used until then. That input is also a reboot beside a hung majority. |
| `TestSmallStepWithADateThatFitsBothClocksIsAcceptedBesideAnOldHead` (was `TestOldHead…SelectsNeither`) | Mechanism | The acceptance, one block earlier |
| `TestOneDateHeaderOfTwoUpstreamsDoesNotRejectACorrection` | Mechanism | The interval contains true time throughout, and two timely blocks end the tie |
| `TestNewerHeadOfASlowerUpstreamRejectsABackwardStepAndOutlivesIt` | Mechanism | The same, after two heads of the right upstream instead of one |
| `TestDatesThatPrecedeTheLastCommitDoNotRejectTheClock`, `TestRestartLateInAnOutageKeepsTheProvisionalClock`, `TestCorrectionThatOnlyDateHeadersRejectStaysInTheInterval` | Mechanism | A right clock is used where it was silenced |
| `TestStoreBoundsTheClockOfARebootDuringAnOutage`, `TestDisagreeingDateIsCheckedOncePerSlotUntilItAgrees`, `TestStepOfHoursIsNeverUsedDuringAnOutageOrWhenTheUpstreamSharesIt`, `TestRejectedCorrectionIsAcceptedOnceTheUpstreamsClockIsCorrectedToo` | Mechanism | The new bound and probe schedule |
| `TestCorrectionOfAClockThatWasHoursFastAtARebootStartsFiring`, `TestStepWithinTheBoundIsFollowedAfterARejectedStepWasSlewedAway`, `TestCorrectionEndsTheSpanBesideAnUpstreamWithSlowResponses`, `TestInheritedSpanYieldsToTheOnlyUpstreamThatAnswers`, `TestSlowDatesOfUpstreamsThatAreDownYieldToOneThatAnswers` | Mechanism | The same result, after one probe or 3 s |
| `TestRejectedWallClockIsAcceptedOnceItsSlewHasEndedNearTheKeptClock`, `TestLatestFollowsAnotherClockAtOnceAtShortSlots`, `TestSpanOfAFastClockOutlastsTheLossOfItsDateHeaders` | Mechanism | The interval instead of a state |
| The tests of a restart or a reload during the vote on a lead, in `clock` and `actor`; `TestOneLeadingDateOfTwoWaitsForTheOther`, `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead`, `TestVoteOnALeadBarsAnAddedValidatorAndDelaysNoOther` | Mechanism | The fences wait, and then get the stored lead instead of the greatest one |
| `TestRestartDuringTheVoteOfAnAdditionAppliesTheLeadToEachFence` (was `…RevivesNoOtherFence`) | Mechanism | The last item under "What stays open" |
