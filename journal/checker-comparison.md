# The old and the new checker on the same histories

## Problem

The [new checker](independent-checker.md) requires less than that of `861022f` in many situations. Its author listed those, but a list shows only what its author
noticed. A model that wrote neither the checker nor the scheduler compared them, so the verdicts here are model-labelled.

## Method

Seeds 1001 to 2000 of 200 slots, with only the faults that `861022f` can draw. Each history goes to both checkers, by
[`compare_checkers.sh`](../experiments/seedbaseline/compare_checkers.sh). A violation is *only old* if the new checker lacks its rule, operator and slot. The new checker
is that of `35472952`.

The first guess was that the scheduler of `861022f` suffices, because it has the most faults. But it was fixed against the old checker until that passed almost every seed, so it
shows little. The development scheduler of `35472952` was therefore run too.

| Seeds that fail | Scheduler of `861022f` | Scheduler of `35472952` |
|-|-|-|
| Both checkers | 6 | 3 |
| Only the new one | 543 | 8 |
| Only the old one | 1 | 33 |

The 543 include the rules on records, which `861022f` breaks by design.

## What only the old checker reports

| Rule | Situation | Seeds with `861022f` | Seeds with `35472952` | Verdict |
|-|-|-|-|-|
| `not_fired`, `fired_late`, `no_quorum` | Of three or four upstreams, one is forked, and the healthy ones are no majority | | 1071, 1231, 1317, 1452, 1527, 1599, 1629, 1637, 1902, 1942, 1943 | No outcome applies. The design gives these firings up. |
| The same | The first upstream restarted behind, beside a fork | 1075, 1170, 1926 | 1170, 1926 | It has not been healthy for the recovery time. The old checker waited for three requests. |
| The same | Every upstream restarted behind the set's boundary | | 1733, 1920 | Their input fits a reorg, so this is no outage. |
| `not_fired` | The sole upstream is 32 slots behind | 1648 | | It is not healthy. The new checker reports other violations there. |
| `not_fired` | A reboot beside a future head and a wrong `Date` | | 1867 | Evidence may stop firing until a healthy upstream has confirmed the clock. |
| `fired_late` | A wait of 1.6 s beside a fork | | 1211 | A healthy upstream may take 3 s to answer. |
| `fired_twice` | One record is delivered again as `expired`, after a standby, or after a restart on a cursor that is a miss | | 8 seeds | It is one record with one ID. The cursor was not in the store. |
| `stored_not_delivered` | A listing, a stop or a corruption comes between a late sync and its abort | | 9 seeds | A synced record is fired. **The allowance had a hole**, see below. |
| `wrong_root`, `stale_answer` | The first upstream has the canonical root but is under 8 slots behind, and the others are forked | 1250, 1926 | 1926 | **The new checker missed this.** It now reports 1250, and reported 1926 after the recovery time. |

## What the comparison changed

- **A lagging upstream now objects to a fork.** Only a healthy upstream excluded another root. But no outcome disregards one that is under 8 slots behind, so the design
  permits neither root. The old checker saw this only in the first slots of such a fork. Seeds 1 to 300 of 200 slots gained no failure.
- **A record is judged by its last listing.** Repeated listings were merged into the first. If that fell into a stalled sync, it excused the record for good, so an abort that was never
  saved passed. None of the 9 seeds has that fault.

## Errors of the new checker, from seeds of 1,000 slots

| Seeds | It required | Why that is wrong |
|-|-|-|
| 10031 | Slots after a boot whose newest head became over two epochs old before the process had to see it | That moves the cursor beyond the clock's third invariant. |
| 10589, 13388 | The report of a miss in a downtime or a pause, under a root that a reorg or a fork had replaced by its end | Such a miss is derived from the assignment that is then in use. |
| 10096, 10172, 10317, 10600 | An abort that a corruption had destroyed | [No reader can decide it](fired-records.md#an-abort-that-is-lost). |
| 10025 | No repeat after an unannounced standby, although only a backend that no request reached had the standby's root | The design gives up a root that the primary never sees. The rule now reads what was received, which also makes it stricter within the recovery time. The shrunk plan of this seed was a real repeat. |
| 10050 | An added validator's attestation, before true time had reached the cursor that a fast clock had moved | A second node on this host shared that clock, and can have attested. |
| 13085, 13440 | A prompt firing after a `chain_reorg` whose head event a stream had lost or held back | A deep reorg gives that input, so it is a conflict, as under `reorg_without_head`. A first fix allowed a wait of 3 s, which was too short for a 2 s slot. This one requires 0.06% fewer firings in seeds 1 to 120 of 200 slots. |
| 10141, 10315 | A resolved answer just after a `chain_reorg` that arrived slots late | A new reorg gives the same event, and makes the answer stale at once. The driver now records these events, and each is a cause for three request bounds. |

A first fix of 10031 counted a head's age from the start of its slot. It would have passed a wiped node that delivers no slot beside an upstream exactly two epochs behind,
which is the fault that the checker was rewritten for. An existing test caught that.

## What still fails

The failing seeds of two ranges of 1,000 slots were sorted by cause. Most were shrunk, and about half were traced; the others are judged by their plan and message.

| Range | Scheduler | Fail | By an error of the checker | With a wrong firing or answer |
|-|-|-|-|-|
| 10001 to 10600 | `cb31b29` | 40 | 10 | 11 |
| 13001 to 13500 | That of `f43d8c25`, with an earlier form of `66150415` | 32 | 3 | 10 |

The first range was used for fixes, and the second only afterwards. The fixes removed the first range's largest class, a right clock that far-ahead `Date` headers stopped. But the
rate barely fell, because most failing seeds have a cause of their own. These classes of the second range have several seeds:

| Class | Seeds |
|-|-|
| Roots are named an epoch early, and the upstream that answers has no headers by root | 13057, 13096, 13149 |
| Sync duties, which have no root, wait for the vote on one | 13217, 13343 |
| A healthy majority in empty slots loses to a fork or a frozen upstream, or waits for it | 13078, 13143, 13303 |
| A stream without timely events returns from a fork, and the fork stays in use after a response has told | 13201, 13304, 13435 |
| A request for finality is late, so a reboot finds no lock | 13357, and 10193 of the first range |
| A new store fetches nothing while the head is over an epoch old | 13406, and 10041 of the first range |

## Seeds that no scheduler could pass

The checker has no exemption for these, so they count as failures in every total.

**At a start, every upstream that answers names each dependent root an epoch early, none of them serves headers by root, and no head event has arrived.**

1. The upstream is healthy, but a proxy refuses headers by root. Its duty responses name two different roots. The node must work as well as 0.3.0 did, which answers at once, and a
   firing is required after three request bounds, also if no block arrives.
2. Its responses name the roots of one epoch earlier. Any use of them is wrong.

A root is opaque, and without a header or a head event nothing gives its slot. So both situations have the same input. If one upstream serves headers by root, or a head event
has named the root, a scheduler can tell, and the seed is its fault.

Judge the full seed, not its shrunk plan. Cropping turns any lasting fault into one that is there at the start. The shrunk plan of seed 10441 is this situation, and was first
taken for the seed's cause. But the seed fails 35 slots into the fault, in a process that has had head events.
