# Clock and fence issues that two situations share

Each open issue of the clock and the fences has two situations in which the node receives the same input, and which require different actions. A model
wrote this page. [Another checked each pair](review-of-limits.md), and rejected three of them in part.

Unless a row says otherwise, slots last 12 s, `max-drift` is 500 ms, there is one upstream and no time source, and a block arrives 3 s into its slot. *W* is
the host's wall clock. The input is the store, the runtime directory, *W*, the counter, and each response with its arrival time on *W*. True time is not an input.

## Where dutyd fires, and the first situation is hurt

In each row, situation B has a right host clock, so P5 or the second clock invariant requires the firing that is wrong in A.

| Issue | Input | A: must not fire | B: must fire | Test |
|-|-|-|-|-|
| `small-clock-error-is-accepted`, a step | *W* steps back by 1.2 s. Afterwards `Date` = *W* + 0.7 s. | *W* was right and is now 1.2 s slow. The upstream is 0.5 s slow. | *W* was 1 s fast and is now 0.2 s slow. The upstream is 0.5 s fast, and blocks arrive 1 s earlier than in A. | `TestSmallWrongStepThatNoDateShowsIsNotAccepted` |
| The same, at a boot | `Date` = *W* + 3 s. Blocks arrive at the slot's start on *W*. | *W* is 3 s slow, and the upstream is right. | *W* is right. The upstream's clock is 3 s fast, and blocks are prompt. | The lead lengthens fences: `TestDateLeadCoversTrueTimeOnceMostDatesAreAhead` |
| `standby-with-a-wrong-clock`, 1.5 s fast | A boot with an empty store. `Date` = *W* − 1 s. | *W* is 1.5 s fast and the upstream 0.5 s. A proposal fires 1 s before its slot. The primary starts then, 0.5 s slow, and its fence ends before that slot. | *W* is 0.5 s fast, and the upstream 0.5 s slow. | Handover plans 45, 1595 and 2611 |
| The same, shared or without `Date` | A boot with an empty store. `Date` = *W*, or there is none. Each head is 8 s older on *W* than usual. | Both clocks are 8 s fast. | Both are right, and the upstream imports 8 s late. | `limits/fast_standby_beside_an_upstream_without_dates.yaml` |
| The same, slow | A boot with an empty store. `Date` = *W*. The head is of the slot before that of *W*, and no block follows. | Both clocks are 20 s slow, the chain has empty slots, and the primary has fired the next slot of *W*. | Both are right, the chain has empty slots, and no other node has run. No wait bounds A's error. | Handover plan 316, with 2.7 s at 2 s slots |
| `upstreams-share-a-wrong-step` | The process has seen one head. 120 s later, *W* and `Date` step back by 60 s. The head is then current on *W*. | Both clocks were right and are now 60 s slow. The upstream lags by 5 slots. | Both were 60 s fast and are now right. The first head was a block that a proposer with the same error had sent early. | `TestLaggingUpstreamThatSharesABackwardStepDoesNotSelectIt` |
| `fast-clock-at-reboot-in-outage` | A boot. *W* is 361 s after the last commit. No upstream answers. | The downtime was 1 s, and *W* is 360 s fast. | The downtime was 361 s. Known duties must fire through an outage. | `TestFastClockOfARebootDuringAnOutageIsNotUsed` |

## Where dutyd waits, and the second situation is hurt

Here acting would repeat a duty or break the third clock invariant in A, which ranks above silence in B.

| Issue | Input | A: must wait | B: should act | Test |
|-|-|-|-|-|
| `slow-upstream-after-reboot` | A boot 120 s after the last commit. `Date` = *W* − 60 s, and the head is current on `Date`. | *W* is 60 s fast, and the upstream is healthy. A slot on *W* would move the cursor, and cost 60 s of duties after the correction. | *W* is right. The upstream's clock is 60 s slow, so it lags by 5 slots. | `TestSlowUpstreamDoesNotRejectARightClockAfterADowntimeLongerThanItsError` |
| `reboot-after-empty-epochs` | A boot. *W* = `Date` is three epochs after the last commit and the head. | Both clocks are three epochs fast, and the upstream is frozen. | The chain has halted, and the host was down. | `TestRightClockIsUsedAfterEpochsWithoutABlockOrACommit` |
| The same, with a new store | An empty store and `--network`. No upstream answers. | *W* is 4 h fast, as with a hardware clock in local time. A slot would move the subscribers' cursors, and store a fence of 4 h. | *W* is right. No duty is known, so only slot events wait. | `TestRightClockOfANewStoreIsUsedInAnOutage` |
| `early-block-after-a-reboot` | A boot. `Date` = *W* + 5 s. Within 6 s, a block arrives over 1.5 s before its slot on *W*. | *W* is 5 s slow, and the upstream is healthy. Duties would fire after their slot. | *W* is right. The upstream's clock and that block's proposer are fast. | `TestEarlyHeadsStopASlowClockThatOneDateOfTwoContradicts` has an A, `TestOneEarlyBlockOfAFastUpstreamDoesNotStopARightClockAfterABoot` is B |
| An accepted clock in an outage | An accepted *W* steps by 20 s. No upstream answers. | *W* was right, and the step is wrong. | *W* and the upstream were both off, or a virtual machine was paused. | `TestStepOfHoursIsNeverUsedDuringAnOutageOrWhenTheUpstreamSharesIt` has A |
| `machine-pause-moves-a-fence` | A start without history 3 slots before an epoch. In its slot 1, *W*, `Date` and the heads step by 4 slots, and the counter does not. | All were 4 slots slow. The start was in this epoch, in which the lost store has attested. | The machine was paused for 4 slots. | `TestCorrectionOfASlowClockMovesAnEndedFence` is A, `TestPauseOfTheMachineMovesNoFence` is B |
| `upgrade-after-a-downtime` | A store of 0.2.0 has the fence of a downtime across this epoch's start. That release did not store which root preceded it. | A standby attested in it under another root. | No standby ran. | `TestUpgradeKeepsTheAttestationsOfAnEpochThatBeganInADowntime` |

## After the review

No other model has checked this section, or the row of `early-block-after-a-reboot`. Each change ran alone on plans that nobody traced: 800 seeds of 100 slots with steps from
50002001, 1,800 handover plans from 50002001, and for the first also 800 plain seeds from 50002801. No plan gained a repeat.

| Change | Firings before their slot | Firings after their slot | Decision |
|-|-|-|-|
| Beside heads that are all 8 slots old, a boot waits up to 3 s for a pending upstream that would win a tie | 9,328 → 9,331; 1,154 → 1,154; 1,554 → 1,544 | Equal | Kept. The sum falls by 7, which is noise: these plans rarely have the case, so only its test shows the gain. |
| A fence stores that `Date` headers can no longer extend it, which ends `restart-applies-a-date-lead-to-each-fence` | Equal | Equal | Kept. The next commit carries the flag. A commit of its own shifted every later latency: canonical firings fell in 123 seeds and rose in 118, and two more seeds failed. |
| A leading `Date` does not postpone the acceptance, which would end `early-block-after-a-reboot` | 9,328 → 9,322; 1,154 → 1,154 | 5,838 → 5,895; 645 → 717 | Rejected |

The first had been undone once, because it "cost a proposal" in a script. That proposal fires 0.4 s later, and the script now waits for it.

The review's other two objections are right, and their behaviour stays as a choice. Neither alternative was built.

- **A standby that is 1.5 s fast, at 12 s slots.** Opening each slot on the `Date` would delay every proposal of a right clock beside a slower upstream by up to 1 s, for as long as it
  runs. Fencing the next slot's proposal instead would cost proposals at each start. Both charge a node inside the assumptions for a clock outside them.
- **Slot events beside a sole upstream that is 60 s slow.** They would move the cursor in situation A too, and cost 60 s of duties after the correction. In B they carry no duty.

## `lock-bars-earlier-attestations`

The store has a lock that names slot 4, and a reorg moves the attestation to slot 3. The choice in slot 3 decides what a later boot may do, whose input is: that
store without a record of slot 3, no marker, and an upstream that serves the locked root.

- A: the node attested in slot 3, and a backup from before then was restored. The reorg was reverted, or the upstream never saw it. Slot 4 must not fire.
- B: the host rebooted, and no reorg happened. Slot 4 should fire, which is the lock's purpose.

So either slot 3 never fires, or every reboot costs its epoch. The model's mutant `the lock does not bind a complete history` is the trace of doing both. The
lock waits until the previous epoch is justified, and the dependent root precedes that checkpoint. So slot 3 is lost only if the chain abandons a justified checkpoint.
