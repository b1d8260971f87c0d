# Ablations of the clock, the firing, the misses and the actor

## Problem

These four packages have about 7,000 lines, and `Firer` had 159 methods. [An earlier ablation](wall-clock.md#ablation) of 27 mechanisms
deleted two. This one tests each condition, to find the rules that were left behind when their reason went away.

## Method

The tool of `experiments/ablation`, pointed at these packages, gives a switch to each branch, each operand of `&&` and `||`, and each
predicate. The time sources and the interval arithmetic were left out. Each switch ran alone under the tests that reach it, the shortest first, for up to
10 s. Those are the tests of the four packages, of `core` and `scheduler`, and the written plans.

| Package | Switches | A test fails | Reached, and none fails in 10 s | Not reached |
|-|-|-|-|-|
| `clock` | 394 | 321 | 57 | 16 |
| `firing` | 818 | 491 | 236 | 91 |
| `miss` | 125 | 94 | 25 | 6 |
| `actor` | 291 | 147 | 104 | 40 |

The last two columns overstate what can go. They include caches, early returns, error paths, and the handover, whose tests are in another package.
Only 56 of the reached survivors ran all their tests. The survivors that form a whole mechanism then ran on seeds 1 to 100 of 100 slots, with and without
`--wrong-clocks`.

## Results

Each cell has the number of seeds whose totals differ, and the changes in canonical firings and in firings before and after their slot. No switch changed the number of
failing plans, repeats or lost records.

| Mechanism | Plain | Wrong clocks | Decision |
|-|-|-|-|
| An attestation that waits for its root's confirmation has its own commit time | 0 | 0 | Deleted. It dates from when misses were reported at the due time. |
| A recovered record waits for a first lookup | 0 | 0 | Deleted. No test reaches it. The record now expires. |
| Only the fence of a history loss covers the store's times | 0 | 1: +1, -1, 0 | Deleted: each fence of a start does, which can only lengthen it. The switch also extended that to the other fences. |
| A record in flight ignores a view conflict that began during its sync | 1: 0, 0, 0 | 0 | Kept, see below |
| No idle commit before a slot with duties | 11: +16, 0, 0 | 21: -26, 0, 0 | Kept. It saves a sync, which no total counts. |
| A fence ignores the widening of the clock's bounds | 1: +3, 0, 0 | 41: +6, 0, +5 | Kept. It saves a commit in each step of a holdover. |
| Finer `Date` probes in a holdover | 0 | 11: -25, -7, +3 | Kept. The earlier ablation gained 31 early firings. |
| A current head and a `Date` that fits shorten the wait after a boot | 1: 0, 0, 0 | 1: +1, -1, 0 | Kept. It is one term, and serves the second invariant. |
| Three uses of a timely upstream in the clock's vote, together | 0 | 32: -21, -3, -8 | Kept for the same reason. The differences are noise from shifted probes. |
| A gap's assignment knows that an undeposited validator has no duties | Not run | Not run | Kept, though none of its 177 tests fails. That validator's cluster would get `no_record` in each slot of a gap. |
| A resuming subscriber waits for the assignments while the slot is fenced | Not run | Not run | Kept, though none of 207 tests failed. It would get `no_record` whenever the confirmation takes over 1 s. |

Two unreachable cases were deleted too. In all, that is 26 lines.

**A wrong guess.** The fourth row survived 291 tests and both sets of seeds, and was deleted. Three scripts beyond the 10 s then failed, because proposals were
delayed. A survivor of a budget is only a candidate.

**Defences without a test.** Twelve survivors among the fences, locks and recovered records ran for up to 200 s, and eleven survived again. None was deleted, because seeds
rarely reach a repeat. Five now have tests in `firing/restart_test.go`: an orphaned set permits no root; an unsaved removal cancels a lock's exemption; so does another epoch;
a late attestation is blocked for its whole slot; and a recovered firing expires after a history loss. Removing two others would only delay a lock. Four have no failing test: the rewrite of an
unconfirmed lock, the lock's presence in an exemption, the commit before a redelivery, and the marker's wait for the fence of a history loss.

## The split of `Firer`

The fences, the locks and the marker are now a `fencer`. It shares the step's context and the commit counter with `Firer`, which reads its state through methods. `Firer`
has 95 methods and `fencer` 61, so both exceed the limit of 50. The rest of `Firer` shares the pending records, and the fences and locks read each other. The split
added 65 lines, and 40 seeds with wrong clocks have the same totals before and after it. `Actor` (60 methods) and `Estimator` (51) each have one job, and were not split.

So the packages did not shrink. A further reduction must give up a behaviour by name. The largest candidate is `--commit-lead`, with its own IDs, outcomes and renumbering.

## Held-out seeds

These changes and [the two fixes of the store](fired-records.md#a-record-that-a-reader-loses) leave every total unchanged, in each seed:

| Seeds | Canonical firings | Before their slot | After it | Failing plans | With a repeat | With a lost record |
|-|-|-|-|-|-|-|
| 150 of 1,000 slots, from 50040001 | 3,096,718 | 7,077 | 647 | 12 | 0 | 0 |
| 200 of 100 slots with wrong clocks, from 50040151 | 438,143 | 2,901 | 2,676 | 5 | 1 | 0 |

Three of the 12 withhold slots: 50040096, 50040100 and 50040116, which were shrunk later, so this range is retired. Each has 2 s slots, and a reboot, a wipe or a first start
while all upstreams' clocks are 1.2 s slow. That is the input of `slow-upstream-after-reboot`. None of 500 debugging seeds from 12001 and 13001 does. Seed 17218 does, and is `slow-upstream-after-reboot`: after a reboot
at 2 s slots, the `Date` headers of both upstreams lag, and the time source is down.

## Known issues that were examined and stay

| Issue | Why no general rule removes it |
|-|-|
| `reorg-at-a-start-blocks-the-epoch` | Before the stream opens, a reorg and a load balancer with a forked backend both name two roots of the next boundary. Only an epoch of headers from each shows that they share the permitted root. |
| `start-exits-on-read-error` | It needs a second mode without a store, in which no duty can fire either. |
| `outage-before-prefetch` | Only a fetch at the epoch's start precedes every outage, and all processes would then fetch at once. |
| `early-block-after-a-reboot`, `machine-pause-moves-a-fence`, `upgrade-revives-a-downtime-fence` | Each has [two situations with one input](indistinguishable-clock-cases.md). |
| `many-hung-reads-block-replays` | So has [this one](fired-records.md#faults-that-stay). |
