# One simulated beacon node, and the loss that it shows

## Problem

Release 0.1.0 had two full models of a beacon node, one behind HTTP and one inside the seeded simulation, and smaller ones in tests. They
disagreed: only the second hid unscheduled exits, could send `head` before `chain_reorg`, or put its clock error into `Date`; only the first
had a queue. Neither could lag, restart behind, sit behind a balancer or report a sync distance of zero, so no run met those cases.

## Design

`beacontest` computes a *view* (chain, head, active faults) from the configuration and a time. Responses are functions of a view, and both
adapters call the same ones. `TestGoAndHTTPAdaptersGiveTheSameResponses` compares 14 calls under each of the 32 fault kinds. It found one
difference at once: the Go adapter reported a truncated body where HTTP reported status 400.

| Question | Options | Choice |
|-|-|-|
| Lag, restart, freeze and endpoints that trail the stream | A head rule per kind; or a map from true time to chain time | The map. Overlapping faults take the minimum, and the next import is found by bisection, so a new kind needs no inverse. A property test checks that the state is constant until its stated end. |
| A balancer | A kind of its own, with a frozen backend; or a `backend` parameter on every fault | The parameter: any two unlike nodes, and no new behaviour. |
| Calls from the seeded simulation | A second, non-blocking client; or an injected clock | The clock: that driver runs blocking code as coroutines. An attester request for 16 validators takes 3.0 µs. |
| Duties under a v1 proposer root of a private fork | Search every node's fork; or put the hash of R(epoch) into each root | The hash. The checker needs only the root. |
| The queue | A worker that requests wait for; or service times fixed on arrival | Fixed on arrival, because it needs no goroutine. A cancelled request now returns its time only to later arrivals: throughput is the same, and those already queued wait longer than before. |

The HTTP adapter now encodes the rows that the Go adapter yields. For 40,000 validators that takes 17 ms for attester duties and 36 ms for a
lookup by key, against 14 and 18 ms before (one run on a loaded machine).

Size was a miss. The aim was 2,000 lines; the package has 3,000, where the two models had 2,650 with 15 fault kinds.

## Avoidable loss of release 0.1.0

`dutysim run SCENARIO --seed N --dutyd OLD_DUTYD`, four runs at a time on a shared 32-core machine. `chaos` ran without its last sequence
(slews, and failing syncs and reads), which that release cannot inject. Cells are seeds 1, 2 and 3.

| Firings | `demo` | `fallback` | `restarts` | `chaos` |
|-|-|-|-|-|
| Required | 174,746; 166,717; 173,934 | 67,442; 67,121; 67,329 | 70,760; 70,760; 70,761 | 160,005; 153,868; 128,486 |
| **Avoidable loss** | **1,078; 468; 1,108** | **4,458; 4,237; 4,309** | **21,910; 23,060; 21,910** | **2,424; 7,347; 3,077** |
| of it `missed` | 0 | 2,933; 3,119; 2,910 | 0 | 0; 1,501; 0 |
| of it `missed_after_restart` | 1,078; 468; 1,108 | 0 | 21,910; 23,060; 21,910 | 2,424; 4,345; 3,077 |
| of it `wrong_root` | 0 | 1,525; 1,118; 1,399 | 0 | 0; 1,501; 0 |
| Duties without a quorum although three processes ran | 0 | 4,774; 5,184; 4,821 | 5,225 | 4,985; 9,310; 8,680 |
| Other violations (P2, P3) | 0 | 31; 30; 16 | 0 | 0; 12; 2 |

A repeat of `demo` with seed 1 lost 1,522: the loss is the duties of the slot in which the killed operator refetches, so it follows the
latencies drawn. The old checker passed that scenario. The P2 violations are firings under a root that a node misnamed
(`wrong_dependent_root`), and the P3 violations are sync duties answered `not_assigned` (`empty_sync_indices`).

## The same runs on the new core

At `b65af0b`, with all of `chaos`. Avoidable loss and violations are 0 in every cell. `demo`, `fallback`, `restarts` and two seeds of `chaos`
also passed when pinned to two cores, where the slowest query took 47 ms.

| | `demo` | `fallback` | `restarts` | `chaos` |
|-|-|-|-|-|
| Required firings | 166,326; 158,293; 165,462 | 66,880; 66,682; 66,909 | 70,760; 70,761; 70,760 | 135,851; 123,979; 124,923 |
| Duties without a quorum although three processes ran | **6,309; 6,350; 6,291** | 1,332; 1,352; 1,246 | 0 | **17,201; 16,835; 26,894** |

The bold cells are worse than in 0.1.0, and the checker exempts them. In `demo` the cause is the epoch lock. The reorg reverts a justified
checkpoint after every operator has locked the epoch, so all four refuse the attestations that it moves. With an `unjustified` fault from
slot 96 no lock is taken, and seed 1 has 0 duties without a quorum and 3,844 misses, as in 0.1.0. Without that fault it has 29,080 misses, of
which the checker attributes 8,420 to the lock and 19,400 to `unsettled_after_reorg`, so that class includes misses that the lock causes. A
real chain reverts a justified checkpoint far more rarely than these scenarios do. `chaos` draws such reorgs too, but its figures also include
three more fault kinds, and were not split by cause.

24 seeds of `chaos` and the other short scenarios found four faults of the simulator, and none of the daemon:

| Run | Symptom | Cause |
|-|-|-|
| `chaos` 1 to 3 | The runner aborted | It decoded the notice `read_error` as an event. |
| `chaos` 3 | A stored firing was not delivered | A clock 5 s fast had moved the subscriber past the slot before a restart, which the checker did not model. |
| `chaos` 15 | 329 firings lost after a wipe | The checker dated the wipe at its planned instant, and let the process store its sets again in the milliseconds until the kill. |
| `aligned-all-wrong` | No firing was required | The checker took sources that are 24 h wrong for ones that can mislead. |

In seeds 12 and 24 a process restarted while all of its upstreams served another genesis, and exited. That is the intended refusal of a
wrong data directory, and the checker now accepts it.
