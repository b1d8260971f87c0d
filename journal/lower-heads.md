# Wrong seeds beside lower heads and empty slots

## Problem

Of the 1,000 seeds of 1,000 slots from 50010001, 51 failed at `657961ff`, 10 of them with a wrong firing or answer. That range is retired, because this entry traces it.
A model classified the seeds and made the changes, so the causes are model-labelled. [Another model](review-of-the-release.md) has reviewed the changes.

## The wrong seeds

"Invariant" refers to the four of [the vote](vote-invariants.md): (1) a contradicted root stays unusable, (2) a degraded upstream can make a root unusable but cannot elect one,
(3) a `chain_reorg` ends the leases, and (4) a set is never relabelled, and an empty committee is no answer. No seed was an error of the checker or the simulator.

| Seed | Cause | Kind | The whole seed now |
|-|-|-|-|
| 50010131 | After a silent reorg, the sync status shows the same slot, so the view kept the orphan's block. The healthy upstream then seemed inconsistent, and a frozen one won. | Invariant 2 | Passes |
| 50010245 | A silent reorg to a lower head, without headers. The new root was never confirmed, the upstream lost its vote, and one that was 87 slots behind won. | Invariant 2 | Loses duties only |
| 50010379 | The same, beside an upstream that lags on the orphan | Invariant 2 | Passes |
| 50010311 | A silent reorg to the former head made the only healthy upstream inconsistent, so it did not vote against a fork. | Invariant 2 | Passes |
| 50010430 | The default vote of a flagged upstream, which holds another root, completed a majority for a fork. | Invariant 2 | Passes |
| 50010599 | A majority in empty slots counted as lagging, because one member had imported the last block late. | Outcome 3 | Passes |
| 50010832 | An event with exchanged roots labelled v1 proposers. | Invariant 4 | Passes |
| 50010633 | The header came from a balancer's current backend, and an empty payload committee from its lagging one. | Invariant 4 | Open |
| 50010104, 15392 | A start without a store, beside a sole upstream without headers that names each root an epoch early | An untested root. [The review](review-of-checks.md#pairs) rejects it as the same input. | Open |
| 50010305 | The same upstream after a deep reorg whose event is buffered | The same | Open |
| 15592 | The same upstream after two epochs on another spec, which end the doubt of its roots | Invariant 1 | Passes |
| 15972 | A `chain_reorg` that arrives six slots late grants a lease. The answer's root is canonical. | The lease; no checker error | Open |

Seed 15760 passed before these changes. Seed 10041 loses duties, and is not wrong.

Four of the ten have one cause: **an upstream that answers with another root was discounted, so the other root won unopposed.** Each begins with a reorg that no event announces,
to a head that is no higher. Each rule that distrusts a lower head had also taken that upstream's vote against.

## Late firings

`fired_late` is a firing inside its slot, but over 1.1 s after it became required, or 4.1 s beside another root. None of these seeds fires outside a slot. The 546 seeds of the range that
were run again have it 8 times, with two causes:

- **6 also have `not_fired`.** In the three that were traced, it is the last slot of that loss: the root becomes usable in the middle of a slot.
- **2 are sync duties behind a blocked record.** Evidence against a root arrives during the commit of its record. Events are published in the order of their IDs, so later duties waited until the slot's
  last commit. It is not a rare race: the two responses of one probe arrive milliseconds apart, the first makes a late duty due, and the second contradicts its root.

## Changes

Each has a plan in `testdata/drawn` or a script that fails at `657961ff`.

| Rule | Fixes |
|-|-|
| **An upstream votes against a root even where it could not elect its own:** with an unconfirmed candidate, as an inconsistent view that has never contradicted the root in use, with an old head that has missed no block of the winner's branch, or with a head as new as the winner's. | 50010311, 50010379, and two short plans |
| The default vote of a view with another root completes no majority. | 50010430 |
| A first upstream that is 8 slots behind such a candidate has no precedence. | The wrong part of 50010245 |
| **A majority at the last known block of its branch neither lags nor replays,** also before the boundary, unless all of it has restarted. One function applies that to all six flags. | 50010599, 50010173, 15159, 15455 |
| The provisional root of a recent majority replaces a final root whose ancestor is orphaned. | 50010423 |
| **A root from an event labels v1 proposers only once its epoch or a duty response shows its boundary.** An event is tested if its later root has been reported for the earlier boundary. | 50010832, and a short plan |
| Proposers under the previous boundary's root count as a prediction until the epoch has certainly begun, also if that root is expected. | One short plan |
| **A record blocks later duties for at most 1 s,** and is then aborted. This replaces two rules, for recovered records and for conflicts. | 50010051, 50010435, 15447 |
| The ancestry of a block that is only guessed from the sync status makes no upstream inconsistent. | 50010131, and replica seed 7043 |
| The doubt after a refuted root lasts until some upstream has been available for a lease. A first version waited for the refuted one, and the review found that it silenced the others while that stayed down. | 15592 |
| The first head of the Altair epoch ends the backoff of the sync request. | A script |

## Result

648 seeds of 1,000 slots from 50020001, which nobody traced. The later builds also have that hour's other changes of the core, and the rule that follows a lower head after a lease,
which was removed afterwards. The range was not run again.

| | `657961ff` | After |
|-|-|-|
| Failing seeds | 32 | 24 |
| Seeds with a wrong firing or answer | 5 | 3 |
| Canonical firings | 13,273,160 | 13,274,497 |
| Firings under another root | 903,940 | **907,403** |
| Stale answers | 1,741,886 | **1,764,026** |
| Firings before their slot; after it | 18,241; 1,737 | 17,946; **1,762** |
| Requests | 29,280,899 | 29,438,504 |

Eight seeds are fixed, and none fails newly. **The targets of no wrong seed and 0.5% failing are missed, and three totals rise,** by 0.4%, 1.3% and 1.4%.

Six seeds give more than the whole rise: 50020174, 50020195, 50020333, 50020461, 50020476 and 50020496. They were run again with single rules disabled and with other random latencies, and only
their totals were read. No rule was chosen by them. Their totals vary as much without these changes: 50020496 has 125 firings under another root with its own latencies, and about 3,560 with three other
draws. Over 15 such pairs of runs, those firings total 129,396 before and 118,967 after. So most of the rise is noise from the order of requests, but not all: on the review's 600 plans without headers, two rules raised those firings by 1.4%.
One has been removed. The other, a majority before the boundary, adds 62 in one plan and stays for outcome 3.

The first 449 of those seeds ran again at `d77e38c4`, which has all changes but the limit on the doubt of an upstream that stays down. Failing seeds fall from 21 to 15, with one new, and wrong ones from 3 to 1.
Canonical firings rise by 713 of 9.2 million, those under another root from 634,031 to 635,778, and stale answers from 1,050,038 to 1,058,673. Early and late firings fall by 30 and 6.

## Each rule's cost

4,000 throwaway plans of 36 slots, with 2 to 5 overlapping faults of the upstreams and the chain, failed about every 50 CPU-seconds, against 240 for seeds. They were traced, so they are no
held-out set. 84 of them changed their firings. This is what each rule for liveness adds in those 84, measured by disabling it:

| Rule | Canonical firings | Under another root | Stale answers | Kept |
|-|-|-|-|-|
| A branch is recorded as lagging only if another root opposes it | +237 | **+266** | **+2,177** | No |
| A lower head without headers is followed after a lease | +203 | +35 | +60 | No: it buys duties with wrong firings |
| A late import or an inferred lag does not exclude a member of a majority | -39 | +38 | +334 | Yes, for outcome 3 |
| That majority can precede the boundary | +1 | +23 | +160 | Yes, for outcome 3 |
| It has no flag of a lag or a replay | -3 | +6 | +11 | Yes, for outcome 3 |

## What failed

- **Recording only opposed branches as lagging** fixed 50010099 and 50010231, where all upstreams restart behind and catch up slowly. But a reorg during that catch-up gives the same input, and each
  saved duty cost a wrong one. A version for only the final root in use, under 8 slots behind, still added about 90 firings under another root. They are `slow-catch-up-after-a-restart` now.
- **Following any lower head after a lease** fixed `silent-return-to-older-head` and `reorg-looks-like-a-replay`, and failed five scripts that forbid a restarted or frozen node's old head.
- **Forgetting the guessed block once a response names another head** fixed 50010131 too. The review found that it adds 125 firings under another root in two plans, where a sole upstream freezes on a fork.
- **Excusing a replay if the view had held that root at its higher head** fixed the loss of 50010245. Two restarted upstreams then kept an orphan through an outage, for 65 firings.
- **Letting an inconsistent upstream vote against after 20 equal responses** let two balancers, whose headers refute their roots, silence a healthy upstream.
- **Excusing a majority that has restarted as a whole** elected the last block of an orphan that all four replayed.

## Changed tests

| Test | Kind | Change |
|-|-|-|
| `prediction_is_not_installed_after_a_reorg_empties_the_previous_epoch`, and its `in_flight` variant | 3 | They keep their fault and forbid the prediction. The right set is expected 1.1 s into the epoch, not 0.4 s. The second releases all its requests instead of one. |
| The limit `first_sync_committee_waits_for_a_retry` | | It failed at 1 seed of 100, and has two causes. The backoff is fixed and has a script. The wait for the fork's first block is a script that always fails. |
| The mutant `provisional root replaces a final one` | | Its pattern follows the line. |

Three written plans [had failed at other seeds](fetch-time.md). Each now passes 120 consecutive seeds. Of 60 at `657961ff`, only `response_shows_a_silent_reorg` failed, twice. No cause was traced, so that may be chance.

## Open

`failed-save-revives-an-orphan`, `misrouted-sync-response` and `first-start-binds-a-wrong-chain` were examined again and stay. Using neither root breaks the rule on outages, outcome 1 and
outcome 2, in that order, as [the review](review-of-limits.md) found.

| Known issue | Seeds | Why it stays |
|-|-|-|
| `empty-committee-of-a-lagging-backend` | 50010633 | Repeating each empty answer would add requests to every healthy small list. |
| `incorrect-root-without-headers` | 50010104, 50010305, 15392 | A request for the block by its slot would refute the root, and dutyd has none. This is now the commonest wrong kind, and the next thing to build. |
| `late-reorg-event-renews-a-lease` | 15972 | Ending the leases after a reorg to an old slot fixed its plan, but failed three scripts and an invariant of the views, and was reverted. |
| `slow-catch-up-after-a-restart`, `lower-head-in-a-reconnect` | 50010099, 50010231, 50010245, 50010297 | Above. These are the commonest losses. |
| `v1-proposers-wait-for-headers` | 15264, 15846, 15858 | The only faster test can be passed by a balancer. |
| `old-head-on-a-young-chain` | 10041, 15147 | A wrong slot duration gives the same head, and can repeat duties. |
| `forked-majority-fails` | 10587 | A frozen second upstream gives the same input. |
| `stalled-response-blocks-its-upstream` | One short plan | By reading, a response that has delivered rows keeps its upstream from a second attempt until its timeout. |

Four plans of `testdata/drawn` fail with other seeds, before and after these changes, three of them with a wrong firing or answer. They are not traced, and `TestDrawnPlansPassWithOtherSeeds` expects them to fail.
