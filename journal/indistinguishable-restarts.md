# Repeats around a restart: what was fixed, and what has the input of a plain restart

## Problem

The known issues listed several ways in which a duty fires twice around a restart, most of them without a test. Each now has a fix, or a pair of situations with equal
inputs and a test that fails every time. A model wrote the pairs, and a second has [reviewed them](#review).

## What the plans show

1,500 plans of `experiments/handoverplans` and 1,000 of `experiments/restartplans`, both from seed 79000001. Each failure was assigned a cause.

| Plans 79000… | Cause | State |
|-|-|-|
| Handover 535, 395 | The standby is 20 s slow, and right `Date` headers are refuted as too far ahead. | [535 is fixed](bugs/far-ahead-dates-leave-a-fence-short.md); 395 outlasts the lead |
| Handover 647, 729, 908 | The standby is 2 s fast, and fires a proposal 1 s before its slot. | Open, below |
| Handover 310, 794, 1041 | The standby is 2 to 4 s slow, and an upstream shares that. | Open, below |
| Handover 773, 787, 1005 | The standby and an upstream are 20 s fast. | Open, below |
| Restart 87, 268, 273, 516, 612, 795 | Validators return to the list during a standby. The primary fences them as added, which the checker did not expect. | No repeat |
| Restart 316 | A reorg follows a start. | `reorg-at-a-start-blocks-the-epoch`; no repeat |
| Restart 98 | A pause of 2 s begins inside a commit. | No repeat; [the loss is fixed](bugs/pause-times-out-a-saved-record.md) |
| Restart 197 | A wrong root wins the vote. Not shrunk. | No repeat |

The restart plans also have 3 repeated attestations under a root that the primary never saw.

## Fixed

| Repeat | Rule | Model |
|-|-|-|
| [A fork that the primary saw at its stop](bugs/fork-at-the-stop-is-forgotten.md) | No root is permitted. | The case "a fork ends in the downtime" |
| [Three switches with both markers kept, and a reorg](bugs/standby-without-a-set-repeats.md) | A downtime without a stored set blocks its epoch. | Safe in 4.8 million states, and in 21.4 million with two reorgs |
| [A set of the lock's root](bugs/root-replaces-a-locked-set.md) | Only the lock's digest counts. | Safe in 7.5 million states |
| [Two processes on a path that is replaced twice](bugs/second-process-in-a-pause.md) | The marker is read after a pause. | Not modelled |

All of these together with the [narrower rule for earlier reorgs](bugs/earlier-reorg-fences-a-restart.md), which was undone later, on plans from seed 80000001:

| Before → after | Failing | With a repeat | Canonical firings | Under another root | Stale answers | Early | Late |
|-|-|-|-|-|-|-|-|
| 600 restart plans | 5 → 7 | 0 → 0 | 272,164 → 271,614 | 12,483 → 12,491 | 27,399 → 27,548 | 0 → 0 | 0 → 0 |
| 1,000 handover plans | 4 → 4 | 4 → 4 | 832,671 → 832,666 | 0 → 0 | 79 → 79 | 584 → 584 | 302 → 302 |
| 200 seeds of 200 slots | 3 → 3 | 0 → 0 | 979,561 → 979,407 | 21,373 → 21,312 | 32,240 → 32,419 | 1,068 → 1,065 | 129 → 142 |

The two new failures were traced afterwards. In 80000030, other random draws exposed [a fault of the store](bugs/torn-assignment-reads-as-damage.md), which ended the run and
explains 503 of the missing firings. 80000140 is the cost of the rule without a set, which the checker does not expect: the upstreams named incorrect roots for two epochs
between two restarts. The four repeats of the handover plans were not traced.

**Wrong guesses.**

- The rule without a set first applied to every downtime. That is safe too, but a node that is restarted to replace a dead upstream would lose the rest of the epoch. It now
  needs an earlier fence.
- The model refuted that narrowing: a standby fetched its set in an interrupted takeover, so the primary's downtime was too short for a fence. The code never trusts such a set,
  but the model lacked that rule, and now has it. One crash more still evades the rule: the returning node stores a set, and dies before its fence is durable.
- Remembering every second root that an upstream has ever served would block the epoch after each ordinary reorg beside two upstreams. So only a root that is served at the
  stop counts, or one whose set is stored.

## Equal inputs

| Test | Situation with a repeat | Situation that must fire |
|-|-|-|
| `two-nodes-with-the-same-keys` | Another host fires with the same keys. | There is none. Nodes have no channel. |
| `standby-under-an-unseen-root` | A standby attests under a root that is reverted before the primary returns with its marker. | A plain restart across the epoch's start |
| `initialized-standby-after-a-reorg` | The primary attests after the standby's `init`, and a reorg follows. | A new node's first start after that reorg |
| `standby-with-earlier-due-times` | A standby fires an aggregation at its slot's start, and the primary returns 1 s into that slot. | A plain restart; that duty is due 7 s after the start |
| `slightly-fast-standby` | A standby that is 1.5 s fast proposes 1 s before the slot, and the primary starts. | A plain restart 1 s before a slot. For the standby: two right clocks, 1 s apart. |
| `standby-with-a-wrong-clock` | The standby's upstreams share its error, or send no `Date`. | A right clock at another time, in empty slots |
| `snapshot-with-memory` | The machine resumes a second time from its snapshot. | It resumes the first time. Every bit of its state is equal, so a duty that is due before an upstream's next answer fires. |
| `first-of-two-shares-a-fast-clock` | The clock and the first upstream's are five slots fast. | A right clock in five empty slots, beside a second upstream whose clock is five slots slow |

The last one repeats nothing, and no fence can prevent it: a fence blocks slots that have begun, and these duties fire early. For the same reason, no fence explains the three
commits of the [soak runs](soak.md) that preceded their due time. A fence only blocks or delays.

## Review

The verdicts are model-labelled. The two fixes and plan 79000395 were run; the rest is reasoning.

| Test | Verdict |
|-|-|
| `two-nodes-with-the-same-keys` | Holds. The chain's liveness data is no channel, because the other operators keep the validators live. |
| `standby-under-an-unseen-root` | Holds, since the standby can have its own upstream and signer. [A root that the primary left before its stop](bugs/earlier-reorg-fences-a-restart.md) is fenced, as in 0.4.0. |
| `initialized-standby-after-a-reorg` | **Fails.** The inputs are equal only because `init` stores no root, and a restart across a reorg is fenced too. Blocking the epoch at a first start alone passes this test and the 6 s test, so the 2,126 firings below are not its cost. That would cost each new node an epoch, and a root from `init` only those that meet a reorg. |
| `standby-with-earlier-due-times` | Holds. |
| `slightly-fast-standby` | **Fails.** The inputs are equal, but only the manual requires a duty within 6 s of a start, and `margin_across_slots` passes the test. It is a trade-off up to an error of 4.5 s. |
| `standby-with-a-wrong-clock` | Holds for a shared error or no `Date`. Plan 79000395 has **no such pair**: all its `Date` headers are right, so its twin has only faulty upstreams. It is now the test `empty-slots-outlast-the-date-lead`. |
| `snapshot-with-memory` | Holds. After the upstream's next answer, the twin is a paused machine. A hypervisor's generation ID would tell them apart, where there is one. |
| `first-of-two-shares-a-fast-clock` | Holds, because no fault of the second upstream may cost a duty. |

The three failures are now [open defects](../docs/known-issues.md#open-defects).

## Wider fences that were built

Each is a patch in `experiments/widerfences`. The restart plans are the first 200. "6 s" counts the firings that `TestEveryDutyFiresFromSixSecondsAfterARestart` loses.

| Patch | Tests that it makes pass | Restart plans that fail | Canonical firings | 6 s |
|-|-|-|-|-|
| None | | 3 | 91,683 | 0 |
| `no_permitted_root`: a downtime across an epoch's start blocks that epoch | The unseen root and the initialized standby | 25 | 90,617 | 2,126 |
| `whole_slots`: a downtime blocks every duty of the slots that it reaches | The earlier due times | 46 | 91,164 | 204 |
| `margin_across_slots`: every start blocks the duties that are due within 5 s | The slightly fast standby | 152 | 81,066 | 0 |

The first two lose duties that are due over 6 s after a plain restart, to defend against an operator who skips the manual's step. Neither was kept.

The third is the closest call. It keeps the 6 s, and the repeats of the 601 standby plans fall from 10 to 2, partly because those standbys are fenced for most of their run. But
every restart on a right clock pays: 11.6% of the firings of the dense plans, and at 12 s slots the next proposal in 5 s of 12 instead of 1 s. The manual promises those duties,
and the margin only moves the tolerated error from 0.5 s to 4.5 s. It was not kept.

`step_as_history_loss` fences after each forward step of over 1 s, as a resumed snapshot sees one. It does not make `snapshot-with-memory` pass, because the repeat precedes any
correction of the clock. Of 100 seeds with wrong clocks, 9 fail instead of 1, and the canonical firings fall from 228,853 to 227,763.

## A loss that looked like a fault of the clock

A tester's script stops a node 7.5 s into a slot, starts it at 9 s, and expects the aggregations of 8 s beside a second upstream with early heads. All three are lost, and its
control without that upstream loses them too. With a downtime of 0.5 s, all three fire beside that upstream. So the cause is the documented fence of a downtime.

That fence could exempt the slot of the stop, because a standby's own fence covers it. This was not built: a standby whose clock is slow by over 1 s would then add repeats.
