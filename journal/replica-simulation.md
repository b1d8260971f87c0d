# Simulating replicas and their gateway

The gateway's rules had passed a model without time, queries, readiness or past slots. The simulator had to show that the program keeps
the five promises at the signer, without a second copy of the gateway in the checker.

## Design

| Question | Chosen | Rejected |
|-|-|-|
| Replicas in a plan | Three ordinary operators that share one seat. Every node rule and fault applies unchanged. | Checking three projections of the history, which triples the other operators' totals |
| The gateway in a plan | A derived plan whose operators are the gateway hosts. The supervisor, the clients and the rules for streams and exits run on it as they are. | A seventh operator, which every rule about stores would have had to exclude |
| An overlap | A new host that runs for the fault's duration, read without a cursor | A stream that moves between two ports. A kill already moves a cursor between processes. |
| A required duty | Two replicas' own subscribers received it, and one gateway process could read both votes | Deriving it from the plan alone. The node rules already require both votes, and this also covers duties that no rule requires of a node. |
| A query | It is judged as if each replica had answered it, and two must pass | Rules of its own for stale roots |
| Random plans | A second generator. `seeds show` printed the same bytes for seeds 1 to 200 before and after. | |

In virtual time the gateway is the production state machine and event log. Its driver repeats the I/O rules of package `gateway`: the status
poll, the reconnection and the wait for histories. Only real processes cover that package, the queue of replays and the exit.

## What the seeds found

No seed performed a duty twice, gave it two IDs or fired it without two votes. Every defect of the gateway was a wrong or lost report or a lost live duty, and
nearly all involved ended slots, which the model lacks. Each fixed one has a plan in `internal/sim/deterministic/testdata/replicas`.

| Defect | Effect |
|-|-|
| A pause across a slot's end, or until just after it, ended the slot before the buffered votes were read | No event, or `missed` for three votes |
| A rebuilt slot has another order than the live one: after a slow subscriber's slot left memory, after a requested cursor, with a replica absent, and in a new process's first slot | `expired` events were skipped. One wiped replica and one kill of the gateway lost attestations without any event. |
| One replica's `missed` with reason `reorg` became `no_quorum` | It named a duty that the slot does not have |
| A rebuild waited 3 s for an unreachable replica, and then 1 s for a slow clock | A replay at 2 s slots never caught up, and live duties expired behind it |
| The first fix of that asked only replicas with a fresh status | After a pause or a start, slots that all replicas had were `no_record` |
| The second fix waited 100 ms for the third history, at times twice | Windows of up to 124 ms were lost. It now waits 40 ms. |
| A replica that connected inside a slot counted as complete. The rest of a slot without two histories had no event. | No event |

| Seeds | Slots | Failed | Of those, in a node |
|-|-|-|-|
| 1 to 40, first gateway | 100 | 25, most by the two errors of the simulator below | 0 |
| 0 to 259, after 4 fixes | 100 | 37 | 1 |
| 0 to 399, after 5 more | 100 | 21, and 2 after the next two | 1 |
| 1 to 1,000 | 200 | 15 | 3 |
| 50,000,001 to 50,001,000, never traced | 200 | 8 | 1 |
| 50,001,001 to 50,002,000, never traced, after two more fixes | 200 | 7 | 4 |

Of the 8 failures in the first untraced range, 3 were skipped `expired` events, 2 unreported losses, 1 a performed duty that was later reported as
`missed`, and 2 unresolved queries, one of them at the gateway. Seed 939 and about 1,100 further seeds then showed a cause of each of the first two kinds, but not
of `fired_and_missed` or of the gateway's query. Two causes in the gateway are [fixed](replicas.md): a live duty behind a rebuild
(4 seeds, all at 2 s slots), and a false `missed` after a pause. Three known issues remained: `head-before-reorg-blocks-proposals` ([since fixed](vote-seeds.md)), `first-sync-committee-is-late` and `unresolved-without-headers`
in a node. Seed 1539 has a replica's unreported miss under a wrong clock, and was not traced.

In the second untraced range the signer performed 1,152,845 duties. The gateway's three failures are one required duty that was not
delivered, one duty with two votes reported as `missed`, and one skipped `expired` event. The target of no violation is not met.

## Wrong guesses

- The first driver carried no notices, because `Cursor.Poll` dropped them. The gateway learns lost duties from `upcoming` notices, so it
  looked silent where it was not. The first four plans were shrunk with that driver.
- The checker demanded reports for payload attestations at 2 s slots, which a node disables.
- The first lag took the second *certain* vote, and so had samples of −240 ms. An instant whose second vote is uncertain is now omitted.
- Three rules assumed more than a gateway can know or do, and were narrowed: a replay may wait for a replica that has just failed, a paused
  gateway cannot see a replica return, and a replica that answers only a later rebuild can name a fork's duties.
- Two node failures were first blamed on an upstream's trait that shrinking had kept. Shrinking removes all traits of an upstream or none, and
  both plans also fail without that one.
- Two mutants of the clock put the virtual gateway into a busy loop after its wake-up rule changed. The driver now detects that.

## Mutants

Each of 15 defects in `test/mutation/catalog_gateway_test.go` must break one named rule in virtual time, and "one vote is enough" also on real
processes. No mutant targets `id_differs`, `fired_before_due`, `fired_and_missed`, `delivered_late` or P4 at the gateway.

## Real processes

Each row is one run with 120,000 validators and one other operator dead, on a 32-core host at a load average of 60 to 90. The lag is that of
[the checker](../docs/checker.md#replicas), and includes the proxy on links that have a fault. The replicas' clock errors are −500, +500 and −368 ms.

| Scenario | Gateway's clock | Performed | Lost with at most one fault | Lost with two replicas down | Lag p50, p99 in ms |
|-|-|-|-|-|-|
| `replicas-large` | −500 ms | 780,037 | 0 in 22 faults | 21,313 | 5.1, 24.5 |
| The same with `clocks.max_error=0s` | Equal clocks | 780,037 | 0 | 21,313 | 7.4, 29.9 |
| `replicas` with 32 slots of 2 s per epoch | −500 ms | 136,400 | 0 in 10 faults | 25,575 | 6.8, 27.3 |
| | 0 | 68,208 | 68,192 | 25,575 | 2.5, 22.6 |
| | +500 ms | 47,407 | 88,993 | 25,575 | 0.4, 14.3 |

The targets with equal clocks are 5 and 25 ms, and that busy host missed both. The slowest query at a gateway took 53 ms, beside a stall of the runner.
One 2 s run had a violation: a replica answered a query in 94 ms.

With 2 s slots every loss is of class `no_window`, and needs no fault. Two of these replicas vote for aggregations 1,701 and 1,833 ms into the
slot, and the deadline of a gateway with a right clock is 1,500 ms. One node with any of these clocks would have fired, so at 2 s slots
replicas need a smaller spread of clocks than `max-drift` permits.

## Later ranges

These have 200 slots, and replicas 1 to 25 ms away in three of four seeds. The causes are model-labelled.

| Seeds | Failed | At the gateway | In a node, not traced |
|-|-|-|-|
| 50,001,001 to 50,002,000, again | 2 | None. The four earlier failures are gone, so I could not trace them. | 50001558, 50001976: `unresolved_without_cause` |
| 143,000,001 to 143,001,000 | 4 | 143000255 | 143000169: the same. 143000525: `miss_not_reported` on a wrong clock. 143000087 was [the driver's error](bugs/checker-ignores-the-return-of-a-reload.md). |
| 143,001,001 to 143,002,000 | 5 | 143001480, [a regression](gateway-clocks.md#a-replica-that-votes-twice) that is fixed | 143001061, 143001127, 143001153 (a store without its key table), 143001794 |
| 143,003,001 to 143,004,000, after all of these fixes | 10 | 143003698 | 143003382, -433, -889. Six more lose duties to `history_unknown` and passed before: -187, -327, -461, -566, -578, -984. The first three [delete the marker during a pause](bugs/deleted-marker-hides-a-process.md). |

- In 143000255 and 143003698 no gateway had a quorum on a branch that a later reorg orphaned, and the replay names the new branch's duties. That is the design limit "An orphaned duty has no event", which the
  checker does not excuse there.
- On the second range, [the replicas' clocks](gateway-clocks.md) halved the losses of class `no_window`, from 120,184 to 60,063. The signer performed 1,228,304 duties instead of 1,166,578.
- Of 200 seeds from 143002001 with `--wrong-clocks --slots 100`, 11 failed before these changes and 11 after. In the only new one, 143002025, a replica's clock is corrected inside a slot while another replica is
  down, and its aggregation [stays withheld](gateway-clocks.md#a-replica-that-votes-twice).
- 143002141 fails before and after. A replica's standby votes, and the replica then reports that slot as its downtime, so a performed proposal replays as `missed`. A replica must have no standby.

Recorded histories of real processes, with and without overlapping faults, showed [one wait of 30 s](bugs/gateway-list-waits-for-two-hung-replicas.md). With 2 s slots and clocks at ±500 ms, none of 68,611 events was
`fired` after its slot's end. In the two losses that I traced there, one replica was paused or had a stalled disk.

## Changed tests

| Test | Change | Kind |
|-|-|-|
| `TestGeneratedScenariosAreValidFilesWithEveryKindAndMode`, `TestChaosDrawsEachFaultThatProcessesSupport` | They expect every kind but the six that need replicas. The first also requires that none of those is drawn. | New kinds; no assertion is lost |
| The history's round trip, the frame queue's test, the report's sample, `TestShortScenariosLastUnder50Seconds` | A new field, parameter or scenario | The same |
