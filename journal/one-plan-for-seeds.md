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

A seed of 200 slots takes about 0.45 CPU-seconds with the checker, on a loaded machine. That is under half of the aim of 1,000 slots per CPU-second. Without the checker, 60% of the time is in the actor's steps and 10% in listing the stores.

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

Seeds 1 to 1,000 of 200 slots, at commit `2e9d115`, whose core behaves as the release's. 774 seeds fail, one of them by a busy loop. Of 3,938,150 required firings, **179,438 are avoidable loss (4.6%)**. Fault rates are far above a real chain's.

| Avoidable loss | Count | Of the same kind after a restart |
|-|-|-|
| Not fired | 143,443 | 16,957 |
| Over 1.1 s late | 6,263 | 884 |
| Fired under another root | 11,595 | 296 |

Other misses: `unsettled_upstream_fault` 272,857, `operator_down` 152,845, `no_window` 130,428, `disk_fault` 78,790, `operator_paused` 40,469, `history_unknown` 29,654, `clock_fault` 25,517, `unsettled_after_start` 20,989, `before_prefetch` 17,576, `unsettled_no_lookahead` 17,208, `unsettled_after_reorg` 14,572, `validator_unlisted` 4,101, `moved_attestation` 3,729, `chain_unknown` 2,789, `interrupted` 662, `moved_after_lock` 268, `already_recorded` 131, `fired_not_delivered` 62.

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

Requests per process and steady epoch of 12 s slots, with 1% empty slots:

| Upstreams | Release 0.1.0 |
|-|-|
| 1 | 42.2: 28.6 one-index probes, 9.5 health, 2.5 duty sets, 1.6 identity |
| 2 | 76.0, of which 33.9 go to the second |
| 3 | 116.1 |
