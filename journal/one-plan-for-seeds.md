# One plan for seeds and process runs

## Problem

The [first deterministic simulation](deterministic-simulation.md) passed ten million slots on release 0.1.0, which then lost duties on real hosts. It had its own node model, its own executor of effects, and an oracle whose allowances copied the daemon's rules. Its generator excluded the combinations that failed. A planted defect that disables failover passed 200 seeds.

## Design

The driver now supplies only time, processes, disks and transport. The production actor and adapter, the `beacontest` node and the checker of process runs do the rest.

| Choice | Alternative | Why |
|-|-|-|
| The generator writes an ordinary scenario | A second plan type for seeds | One parser, one validation and one fault table. A seed can be printed, edited, shrunk and stored. |
| Requests and streams run as coroutines (`iter.Pull`) on the node's blocking client | Evaluate each call ahead of the clock | The first draft did that. A cancelled request then still used the node's capacity, and streams needed a second implementation. Coroutines, with the adapter and the node, are 12% of the CPU time. |
| Every latency is capped at the request bound | "Of two consecutive attempts, one is fast" | That assumption depended on how the daemon retries. |
| A kill at a firing is timed in the plan, 0 to 3 ms after the due time | A trigger on the machine's effects | The checker and the process runner see the same instant. The disk takes 0 to 3 ms, and a kill interrupts the task after a random number of file system calls. |

A seed of 200 slots took about 0.45 CPU-seconds with the checker and the released core, on a loaded machine, and takes 0.75 to 0.85 with the new core and its invariants. The aim of 1,000 slots per CPU-second is missed by a factor of four. In the first profile, without the checker, 60% of the time was in the actor's steps and 10% in listing the stores.

## Equal weights do not find faults of the vote

The first generator drew all 35 modes of the node equally, and placed faults independently within an episode. The second draws half of the modes from those that put a root to the vote, gives half of the upstream faults a companion (a reorg, a sparse period, a kill or a reboot, often within half a slot), and gives a quarter of the seeds a permanent tolerable fault.

The table has the first seed of 200 slots that finds each fault in the core of release 0.1.0. A seed counts only if the same violation remains with just the named kinds of fault, and disappears without any one of them. That is far stricter than failing: 77% of the seeds fail.

| Fault of the daemon | First generator | Second |
|-|-|-|
| The second of two upstreams follows a fork, whose duties fire | 67 | 3 |
| The second restarts behind | 123 | 235 |
| The only upstream restarts behind | 281 | 89 |
| After a head event and a silent reorg, probes are distrusted and the old root fires | none in 3,000 | 2,773 |
| A dense fork beats two upstreams on a sparse chain | none in 3,000 | 1,629 |
| A change of the `sync_distance` convention stops firing | 145 | 17 |
| An upstream's clock that is 1.2 s off stops firing | 720 | 528 |
| After a reboot, nothing fires without a new block | 73 | 98 |
| A restart without a working upstream loses known duties | 63 | 10 |
| A reboot loses the epoch's attestations | 84 | 19 |
| Planted: duties are requested only from the first upstream | not run | 5 |

The planted defect counts as found in the first seed that loses a required firing with it and none without it.

## Release 0.1.0 under the new checker

Seeds 1 to 1,000 of 200 slots, at commit `2e9d115`, whose core behaves as the release's, with the checker of `24aef95`. 722 seeds fail, one of them by a busy loop. Of 3,853,911 required firings, **167,862 are avoidable loss (4.4%)**. Fault rates are far above a real chain's.

| Avoidable loss | Count | Of the same kind after a restart |
|-|-|-|
| Not fired | 135,214 | 14,780 |
| Over 1.1 s late | 5,984 | 759 |
| Fired under another root | 10,934 | 191 |

Other misses: `unsettled_upstream_fault` 273,978, `operator_down` 153,083, `no_window` 130,428, `disk_fault` 78,781, `operator_paused` 40,469, `clock_fault` 31,342, `history_unknown` 30,972, `unsettled_after_start` 22,696, `unsettled_no_lookahead` 16,952, `before_prefetch` 16,667, `unsettled_after_reorg` 14,527, `validator_unlisted` 4,101, `chain_unknown` 3,994, `moved_attestation` 3,731, `interrupted` 869, `moved_after_lock` 323, `already_recorded` 92, `fired_not_delivered` 46.

At `24aef95`, the rewritten core has 2,437 avoidable losses in 3,857,553 required firings (2,027 not fired, 248 late, 162 under another root), none after a restart. 20 seeds fail. Of the 14 that were shrunk shortly before, three have several upstreams that restart behind at once.

## The vote's properties

Each property runs a seed twice: with the faulty upstreams, and without them. Every firing that the second run requires must happen in the first, so the checker's own model of the vote cannot excuse a loss. The first version failed 12 of 600 runs, and each of the eight that were traced is a limit of the design.

| Counterexample | Consequence for the test |
|-|-|
| A second upstream supplies the checkpoint for an epoch lock that the first alone would take later or never. A reorg then moves attestations, which the lock bars. | Attestations are compared through their aggregations. |
| The canonical chain has no block for 8 slots beside a fork, so its upstreams are not healthy. Three of four lose too, if their root is provisional. | The chains have no long gaps. A stored plan covers the sparse majority. |
| Two of three upstreams lag by 16 slots through a reorg. They hold a final root as a majority, so they keep their votes. One healthy upstream is then not enough, although the others are 8 slots behind. | At most one upstream lags. |

All three properties then pass 200 seeds each.

## Planted defects

With the first 48 seeds, most rules of the vote were "caught" by one or two seeds, and by other seeds after each change of timing. Such a rule now has a written case that must lose no duty at all, which is stricter than the checker. Seeds alone catch the failover, the vote count, the lag limit and the pending vote. Two defects were left out because a second rule hides them: counting headers in their order of arrival, and letting a duty response change a view.

## The fleet

256 processes share two upstreams. At 100%, each serves 1.6 requests per second and process that prefers it, as in `scenarios/per-seat.yaml`. Times are the p99 in seconds until a process answers under the canonical roots, as the range of three seeds. A latency of "p99 3s" is log-normal with a median of 150 ms; the others are constant.

Release 0.1.0:

| Capacity | Latency | Start | Requests | Reorg, this epoch | Next epoch | Requests |
|-|-|-|-|-|-|-|
| 50% | p99 3s | 20.6 to 21.1 | 46.5 | 5.8 to 6.1 | 6.0 to 6.5 | 13.3 |
| 80% | p99 3s | 12.4 to 12.7 | 36.9 | 3.8 to 4.1 | 4.3 to 4.5 | 10.7 |
| 100% | p99 3s | 10.3 to 10.8 | 34.2 | 2.9 to 3.0 | 3.0 to 3.1 | 8.9 |
| 200% | p99 3s | 6.9 to 7.0 | 37.3 | 2.1 to 2.2 | 2.5 to 2.8 | 9.3 |
| unlimited | p99 3s | 1.8 to 1.9 | 35.6 | 0.8 to 0.8 | 1.0 to 1.1 | 6.4 |
| 100% | 10ms | 10.4 to 10.9 | 41.6 | 2.8 to 2.9 | 2.9 to 3.0 | 9.6 |
| 100% | 100ms | 10.5 to 10.9 | 38.3 | 2.7 to 2.9 | 3.1 to 3.1 | 9.3 |
| 100% | 900ms | 16.2 to 16.3 | 71.1 | 6.5 to 6.5 | 7.1 to 7.1 | 31.2 |
| 100% | 3s | 28.9 to 31.1 | 84.6 | 8.9 to 11.1 | 12.3 to 14.7 | 26.5 |

The rewritten core at `136cf3a`:

| Capacity | Latency | Start | Requests | Reorg, this epoch | Next epoch | Requests |
|-|-|-|-|-|-|-|
| 50% | p99 3s | 20.5 to 21.0 | 45.5 | 5.5 to 5.7 | 6.2 to 6.3 | 10.7 |
| 80% | p99 3s | 13.4 to 13.6 | 42.5 | 3.6 to 3.8 | 4.2 to 4.2 | 10.6 |
| 100% | p99 3s | 11.2 to 11.6 | 39.8 | 3.1 to 3.4 | 3.5 to 3.6 | 10.3 |
| 200% | p99 3s | 6.5 to 7.0 | 34.3 | 1.9 to 2.1 | 2.3 to 2.5 | 8.7 |
| unlimited | p99 3s | 1.9 to 2.1 | 43.8 | 0.6 to 0.6 | 0.8 to 0.9 | 7.2 |
| 100% | 10ms | 10.2 to 10.8 | 45.2 | 2.8 to 3.0 | 3.0 to 3.4 | 12.0 |
| 100% | 100ms | 10.2 to 10.5 | 41.5 | 2.6 to 3.0 | 2.9 to 3.2 | 11.7 |
| 100% | 900ms | 12.2 to 12.5 | 33.6 | 3.2 to 3.2 | 4.2 to 4.2 | 7.2 |
| 100% | 3s | 23.7 to 23.8 | 33.6 | 10.1 to 10.1 | 13.1 to 13.1 | 5.9 |

Requests per process and steady epoch of 12 s slots, with 1% empty slots:

| Upstreams | Release 0.1.0 | `136cf3a` |
|-|-|-|
| 1 | 42.2: 28.6 one-index probes, 9.5 health, 2.5 duty sets, 1.6 identity | 14.9: 9.8 headers, 2.5 duty sets, 1.8 checkpoints, 0.8 identity |
| 2 | 76.0, of which 33.9 go to the second | 22.5, of which 3.6 go to the second |
| 3 | 116.1 | 37.6 |

## A seed that does not finish

Seed 500843 with `--slots 1000` puts every upstream on another chain for good. Each start then exits, the driver restarts the
process every second, and each start leaves files that the next one lists. The cost is quadratic: a batch with this seed was
stopped after 40 minutes. Neither the restart delay nor the store's cleanup has been changed for it.

## A second reduction

The node, the plan, both drivers and the seeds command went from 8,645 lines to 7,821, with identical totals for 300 seeds. About 80 of those
lines are the headers of small files that were merged.

| Change | Lines |
|-|-|
| One declaration per fault kind, limits as tags beside their fields (`bounds`), one chain configuration, one selection for all committees, a stream as a plain loop | −400 |
| One way to report a component's error in the runner, and `plan.Faults` for the rules that both drivers had | −305 |
| Buffered responses, merged files and smaller changes | −180 |
| Reused coroutines, whole-slot queries, reconnect storms, a lossy network | +60 |

Decoding requests with `encoding/json` would save 12 more, but took the node from 17 to 28 ms for the attesters of 40,000 validators, and from
31 to 75 ms for their lookup.

Planting defects showed that scripts can pass for another reason than their name says. A response with an unknown root waits for a genesis
request, which the scripts answered at once, so removing what happens meanwhile failed none of them. Nothing tested that an old root votes
with its own head's slot, or the limit on queued outcomes.
