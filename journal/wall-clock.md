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

## Second pass

| Change | Cause | Effect by itself |
|-|-|-|
| `Date` headers that are far ahead stop nothing | They silenced a right clock without a current head in 1% of long seeds | Those seeds pass. A slow boot beside frozen upstreams now fires late, as in an outage: one of 1,200 seeds with steps gained 153 late firings. |
| For 6 s after a boot, a pending, undecided or leading `Date` postpones the acceptance | The first `Date` hid an error of 2 s | 7 of 21 handovers no longer repeat. A sole upstream that is 1.2 s slow is now detected each time, not one time in five. |
| Slow `Date` headers delay a duty by 1 s less | That detection cost each aggregation at 2 s slots | Slots still open on the `Date`, and the margin of the downtime fence covers the rest. |
| A step of a provisional clock counts as a reboot if no upstream contradicts it | A correction in an outage since the boot stayed `spanning` | It fires after 3 s. So does a wrong step there, within the bounds of a reboot. |
| A current head without a `Date` no longer counts against slow `Date` headers | Debugging seed 599 repeated, and 0.3.0 did not | No test needed the rule. |
| An old head accepts a step only if every upstream's head is as old | Debugging seed 933 repeated, and 0.3.0 did not | |

Tried and undone:

- **Postponing every acceptance by 6 s** prevented one more repeat. But one early block of a sole upstream then stopped a right clock after each boot.
- **Waiting for a pending upstream when the first head is 8 slots old** kept a fast boot from moving the cursor, and cost a proposal beside a frozen first upstream.
- **Treating a slew like a step** in an outage fired on a clock that was still 2 s slow.

The seeds have 100 slots and were not traced. Each pair is 0.3.0 and this pass under nearly the same checker, so it includes the other changes of the release.

| | 800 seeds from 50000001, with steps | 800 seeds from 50000801, plain | 3,600 handovers from 50000001 |
|-|-|-|-|
| Firings before their slot | 14,276 → 11,905 | 911 → 921 | 2,695 → 2,109 |
| Firings after their slot | 7,141 → 6,784 | 165 → 344 | 1,382 → 1,227 |
| Plans with a repeat | 2 → 1 | 0 → 0 | 33 → 23 |
| Canonical firings | 1,832,561 → 1,793,901 | 1,867,235 → 1,879,521 | 2,996,387 → 3,000,585 |

**Both totals of the plain seeds are still above those of 0.3.0.** Seed 50000896 has 188 of the added late firings. Instead of tracing it, both releases ran the 278
debugging seeds of 20,000 that have a long backward step: 3,874 → 3,705 late firings. The largest gain there, 49 in seed 9462, is a step of -1.2 s at 2 s slots that
most `Date` headers fit on both clocks. Release 0.3.0 stayed silent, which [also silences a right correction](indistinguishable-clock-cases.md).

### Ablation

Each of 16 mechanisms of `firing` and 11 of `clock` was disabled alone, under the tests of `clock`, `actor` and `core`. 22 failed a test. Of the other five:

| Mechanism | Decision |
|-|-|
| A current head without a `Date` counts for the wall clock | Deleted, see above |
| A commit after a save of sets | Deleted. Each idle slot has a commit anyway. |
| Finer `Date` probes in a holdover | Kept. Without them and that commit, 375 seeds with steps had 31 more early firings. |
| The delay of the first incarnation after a history loss | Kept, and now tested. It keeps event IDs in order. |
| The status of moved attestations | Kept, because readiness reports it. None of those packages tests it. |

So neither package became smaller. Each remaining rule has a counterexample, and deleting one means giving up a behaviour by name.

## What stays open

[The indistinguishable cases](indistinguishable-clock-cases.md) has the two situations of each known issue.

- **A halt of the chain after a downtime of over two epochs.** The node observes the same as with a fast clock that its upstreams share, beside frozen heads. The
  cursor never returns, so the bound wins unless a time source confirms the clock. An untried alternative lets each slot without a block, in which the `Date` headers
  fit, add one slot to the bound. Every halt would then end, and a shared error of E would have to last for E without a block. It gives up the fixed bound.
- **The bound is now two full epochs**, where it was the end of the next epoch. A boot with a clock that is 1.5 epochs fast, beside a sole upstream without `Date`
  headers, therefore always fires early (`power_loss_follows_a_firing_on_a_fast_clock`: 54 more firings). A right clock beside a lagging upstream looks the same.
- **A backward step that half of the upstreams confirm** is accepted beside a timely one, although a head cannot show that a clock is not slow. Refusing that tie
  would lower the late firings, and keep a right correction in a holdover beside one upstream that has the former error.
- **Long seed 2000833** still repeats: a standby that is 8 s fast beside an upstream without `Date` headers sees what a right one sees in empty slots.
- **A sole slow upstream still delays proposals** after a reboot, until its own head refutes its `Date`.
- **A restart while a `Date` leads** applied that lead to every fence of the boot. [A fence now stores](indistinguishable-clock-cases.md#after-the-review) that its wait has ended.

## Tests that changed

Each keeps its fault. A test that asserted `kept_selected` now asserts a holdover: the interval covers true time and the wall clock, and the status reports it.
`wall_selected` and `wall_returned` became `accepted`. The others are:

| Test | Kind | Now asserts |
|-|-|-|
| `TestClockStepAcrossRestartsFiresInsideTheTrueSlot`, `TestClockFromBeforeAStepIsNotSlewedWithTheWallClock`, `TestFiringResumesWhenAWrongStepIsUndone` (was `TestClockStepsCostNoPromise`) | Given up | Safety, the alert, and firing after the correction |
| `TestIntervalContainsTrueTimeAcrossLargeSteps`, `TestProbeRejectsALargeStepUntilTheWallClockIsCorrected`, `TestSlewOfARejectedWallClockLeavesTheHoldoverClockRight`, `TestBackwardStepStaysRefutedUntilTheNextBlock`, `TestHoldoverSurvivesAMinoritysFutureBlock`, `TestHungUpstreamDoesNotDelayTheReturnOfTheWallClock`, `TestSourcesEndNoHoldover`, `TestStartInAHoldoverIsUnconfirmedUntilTheVoteEnds`, `TestNextProcessContinuesTheRecordedClock`, `TestMinorityThatSharesAFastClockDoesNotEndItsUnion` | Given up | No firing on the holdover clock alone |
| `TestWallClockThatWasSlewedToTrueTimeIsUsedAgainAfterAWrongStep`, `TestUndoneStepRestoresTheWallClocksLastSetting` (were `TestKeptClock…TheWallClocksLastSetting`) | Given up | Nothing fires during the step, and the clock is right after it |
| `TestMinorityThatSharesTheErrorOfARebootDoesNotPermitTheClock` with a future block | Given up | The majority answers within 1 s. `TestLateMajorityStopsAFastClockThatAFutureBlockHasConfirmed` has the former delay of 1.4 s: the clock is used until then. That input is also a reboot beside a hung majority. |
| `TestSmallStepWithADateThatFitsBothClocksIsAcceptedBesideAnOldHead` (was `TestOldHead…SelectsNeither`) | Mechanism | The acceptance, one block earlier |
| `TestOneDateHeaderOfTwoUpstreamsDoesNotRejectACorrection` | Mechanism | The interval contains true time throughout, and two timely blocks end the tie |
| `TestNewerHeadOfASlowerUpstreamRejectsABackwardStepAndSurvivesIt` | Mechanism | The same, after two heads of the right upstream instead of one |
| `TestDatesThatPrecedeTheLastCommitDoNotRejectTheClock`, `TestRestartLateInAnOutageKeepsTheProvisionalClock`, `TestCorrectionThatOnlyDateHeadersRejectStaysInTheInterval` | Mechanism | A right clock is used where it was silenced |
| `TestStoreBoundsTheClockOfARebootDuringAnOutage`, `TestDisagreeingDateIsCheckedOncePerSlotUntilItAgrees`, `TestStepOfHoursIsNeverUsedDuringAnOutageOrWhenTheUpstreamSharesIt`, `TestRejectedCorrectionIsAcceptedOnceTheUpstreamsClockIsCorrectedToo` | Mechanism | The new bound and probe schedule |
| `TestCorrectionOfAClockThatWasHoursFastAtARebootStartsFiring`, `TestStepWithinTheBoundIsFollowedAfterARejectedStepWasSlewedAway`, `TestCorrectionEndsTheUnionBesideAnUpstreamWithSlowResponses`, `TestInheritedUnionYieldsToTheOnlyUpstreamThatAnswers`, `TestSlowDatesOfUpstreamsThatAreDownYieldToOneThatAnswers` | Mechanism | The same result, after one probe or 3 s |
| `TestRejectedWallClockIsAcceptedOnceItsSlewHasEndedNearTheHoldoverClock`, `TestLatestFollowsAnotherClockAtOnceAtShortSlots`, `TestUnionOfAFastClockSurvivesTheLossOfItsDateHeaders` | Mechanism | The interval instead of a state |
| The tests of a restart or a reload during the vote on a lead, in `clock` and `actor`; `TestOneLeadingDateOfTwoWaitsForTheOther`, `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead`, `TestVoteOnALeadBlocksAnAddedValidatorAndDelaysNoOther` | Mechanism | The fences wait, and then get the stored lead instead of the greatest one |
| `TestRestartDuringTheVoteOfAnAdditionAppliesTheLeadToEachFence` (was `…RevivesNoOtherFence`) | Mechanism | The last item under "What stays open" |
| `newAcceptedFixture`, `TestOneEarlyBlockOfAFastUpstreamDoesNotStopAnAcceptedClock` | Mechanism | The same, with a boot 6 s before the first answer |
| `TestFirstLeadingDatePostponesOrDelaysTheFences`, `TestOneLeadingDateOfTwoWaitsForTheOther`, `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead` | Mechanism | The clock is in use throughout, and accepted after 6 s |
| `TestRestartLateInAnOutageKeepsTheProvisionalClock` | Mechanism | After the step the state is `provisional` instead of `spanning`, and still unconfirmed |
| `TestUpstreamThatIsSecondsSlowDoesNotDelayARightClockAfterAReboot` | Mechanism | The expected failure is a delay of 3 s instead of 4 s |
| `TestFastDatesOfFrozenUpstreamsAloneDoNotStopARightClockAfterAReboot`, the plan `first_date_hides_a_fast_standby` | Fixed | They were expected failures |

A model that did not write these tests [checked the list](review-of-limits.md#changed-tests).
