# Following a change of the slot duration

**Problem.** EIP-8198 shortens slots from 12 s to 10 s at a fork. dutyd stopped publishing there. It also left the fork's epoch out of the stored
spec. About 50 expressions of the scheduler use `SlotDuration`, nearly all as a timeout.

| Question | Options | Choice |
|-|-|-|
| Where the arithmetic lives | A new type; `duty.ChainSpec` | `ChainSpec`. Every slot's time already came from its `SlotStart`, `SlotAt` and `Offset`. The simulated chain has its own arithmetic, so that it can contradict them. |
| Timeouts | Pass an epoch to each; keep the duration of epoch 0; let `SlotDuration` be the current one | The last. It changes no timeout's code, and clients read the right value in the status. A chain's identity uses the duration of epoch 0. |
| The schedule | One change; a slice; an array | An array of five changes. The vote compares specs with `==`, and one change would have kept the stop for a second. |
| `duty-offsets` | Absolute; proportional | Proportional, like the chain's. An absolute offset can lose its window, and a refused spec would leave the old slots in use. |
| A schedule that is learned after its epoch | Adopt it; replace the chain | Replace it, with a fence, because the present gets another slot number. |

## What failed

- **Leases.** The first plan broke an invariant: a lease of 15 s outlasted the new 13 s. A new spec now shortens the leases.
- **A stored spec without the fork never recovered.** Every head was early under it, so the clock was never confirmed, and the vote on parameters waited
  for the clock. After a restart, that vote now starts at once.
- **If the first of two upstreams missed the fork, duties fired late for good** (57 of 57 slots). The second's heads seemed early, so it had no vote, and
  the first never counted as lagging. Lag is now measured by each head's time under its own schedule. A lag in slot numbers would have let a second
  upstream on a test fork overtake a healthy first. Seven slots still fire late, which is a known issue.
- **The first fix for that looped forever.** Its electorate depended on the schedule in use, so each adoption elected the other schedule.
- **A gateway kept its first spec**, so it would have missed any fork that was scheduled after its start. It now takes the forks of two replicas.

## Figures

| Run | Result |
|-|-|
| 300 seeds from 50000001, 200 slots, without a change, before and after | Every total is equal in every seed. |
| 117 odd seeds up to 239, with a fork to 10 s in their first 60 slots. Three more became invalid plans. | No violation, no late firing and no avoidable loss in 582,368 firings. Firings before their slot: 448, and 342 without the fork. |
| `dutysim run short-slots`, once, on a loaded host | No violation in 39,326 firings |

No beacon node has run this fork against dutyd. The generator of seeds does not draw it. The named networks have no schedule, so after such a fork, a start
with `--network` and neither a store nor an upstream counts the old slots until the table is updated.

## Changed tests

| Test | Kind | Change |
|-|-|-|
| `TestNothingIsPublishedFromAScheduledChangeOfTheSlotDuration` | 2: it asserts the stop | Deleted. `TestStoredSlotScheduleAppliesWithoutAnUpstream` keeps its restart without an upstream, and `TestPostponedChangeOfTheSlotDurationIsNotApplied` its postponement. |
| `TestSlotsGoOnAfterAScheduledChangeOfTheSlotDuration` | A known issue | Replaced by `TestDutiesFireAcrossAChangeOfTheSlotDuration` |
| `TestScheduledSlotDurationIsParsed` | 2 | The same inputs; it compares the whole schedule. |

`TestChangeOfTheSlotDurationIsLearnedAfterItsEpoch` first restarted without a reboot. Virtual time does not age the marker, so no fence covered the start, and two
stored sync duties fired late in the 20 ms before the spec arrived. A real downtime is fenced for 1 s, so that takes an upstream that is slower than this, or down.
The test now reboots, and the manual states the limit.

A model that did not write these tests [checked the list](review-of-limits.md#changed-tests).
