# Latency under load

## Problem

`make bench` at `8092457` had three misses without a cause: queries of 51-99 ms in the `loaded` case, 66-85 ms for the last of 10,000
subscribers, and 72.5-74.5% of a trivial handler's throughput. No fault had been tested at 1,000,000 validators.

"Quiet" is a 32-core AMD EPYC virtual machine that ran only the benchmark, with the variants alternating. "Busy" is 12 cores of the
same type at a load average of 25 to 57. Times are in milliseconds.

## 10,000 subscribers: garbage collection assists

In a run with `gctrace`, two firings of 48 were slow, at 40 and 68. By their slots they match the only two collections of the measured
period with much assist time, 46 and 67. A collection marks for 55 to 87, with 20,000 stacks to scan. Deliveries allocated most of the
garbage: each stream grew its own buffer, and each cluster filter copied its rows into new slices.

Both now come from a `sync.Pool`; the two pools were measured only together. Six quiet runs each:

| | Maximum | Peak RSS, MiB |
|-|-|-|
| Before | 65, 66, 55, 41, 45, 84 | 144-147 |
| Pooled | 42, 21, 20, 23, 24, 17 | 133-135 |

These runs have 18 or 20 slots. A collection can still overlap a firing, and no run of 128 slots followed.

## The slowest query: saturation during a refetch

The queries now come from their own process, not from the one that decodes the replays, and a trivial handler receives the same load.

| Runs | Daemon, maximum | Trivial handler, maximum |
|-|-|-|
| Quiet, 24 slots, connecting included, before and after pooling | 31-45 | 32-59 |
| Quiet, 27 slots, connected first, before pooling | 36, 53, 24, 22, 41, 48 | 8-13 |
| The same, pooled | 16, 47, 23, 23, 27, 32 | 7-10 |
| Busy, 104 to 112 slots, pooled; the last run traced | 75, 118, 61 | 23, 67, 23 |

So opening the connections caused a stall that no handler avoids. Growth of the descriptor table is the suspect, but it is not
confirmed: on the busy machine, 64 sequential connects took 3.

The rest is the daemon's. Processors in use during 150 ms around the three slowest queries of the traced run:

| Slowest query | Queries | Fetches | Replays | Collector's workers | Total of 2 |
|-|-|-|-|-|-|
| 60 | 0.86 | 0.81 | 0.19 | < 0.02 | 1.89 |
| 58 | 0.88 | 0.56 | 0.28 | 0.05 | 1.80 |
| 55 | 0.90 | 0.77 | < 0.02 | 0.05 | 1.74 |
| Mean over 50 s | 1.14 | < 0.02 | 0.19 | 0.04 | 1.40 |

Goroutines are classified by their entry function; "fetches" are the actor's workers, which include the store writer.
In those intervals no goroutine ran for over 8 at once, and
no round trip exceeded 27. Queries get less CPU than they need for many round trips, so the open-loop backlog grows. Wrong guesses:
collector pauses, and one decoder holding a processor without preemption.

Not tried: limiting fetches to a share of a processor, as replays are. That would delay fresh answers after a reorg, which has about
30 to spare against its target.

## Throughput

Percent of the trivial handler's rate, quiet, on 10 cores. The handler always has `GOGC=100`.

| Variant | `GOGC=50` in the daemon | `GOGC=100` |
|-|-|-|
| Before | 64.7, 66.3, 65.6 | 67.0, 72.3, 68.6 |
| Pooled result buffer, one allocation for three header values | 74.4, 69.1, 69.2 | 73.5, 71.7, 71.3 |

`GOGC=50` costs two or three points. It stays: 100 misses the target too, and [exceeded 40 MiB](firing-path.md). Nearly all remaining
allocation is inside `net/http`, including the header map and its clone.

## The timer slack

Quiet, three runs of 12 slots: 144 firings per run without load, and 36 with it.

| | Default slack | 1 ms |
|-|-|-|
| HTTP lag, p50 | 1.54, 1.55, 1.36 | 1.45, 1.35, 1.55 |
| HTTP lag, p99 | 3.2, 3.4, 3.0 | 3.3, 2.6, 4.0 |
| Under load, p50 | 1.65, 1.48, 1.38 | 1.56, 1.34, 1.66 |
| Under load, worst firing | 3.3, 3.3, 2.8 | 3.5, 3.4, 4.8 |
| Query under load, p99 | 3.1, 2.5, 2.7 | 3.2, 3.0, 3.5 |
| Throughput, percent | 71.8, 69.4, 69.1 | 69.4, 67.6, 68.1 |
| CPU per epoch, s | 0.24, 0.24, 0.27 | 0.19, 0.21, 0.21 |
| The same under load | 92, 89, 86 | 71, 67, 74 |

The median lag does not change. Under load, the tails and the throughput were slightly worse in each pair. The slack stays for a fifth of the CPU.

## 1,000,000 validators

```yaml
description: Four operators with 1,000,000 validators each cross an epoch boundary, a reorg that changes every duty, and a crash.
first_slot: 122
slot_count: 24
warmup: 25s
chain:
  slot_duration: 2s
  slots_per_epoch: 32
topology:
  validator_count: 1000000
  cluster_count: 250000
  operator_count: 4
clocks:
  max_error: 500ms
upstreams:
  count: 3
  per_operator: 3
  latency_p50: 150ms
  latency_p99: 3s
queries:
  rate: 500
faults:
  - {kind: reorg, slot: 131, offset: 1900ms, depth: 38}
  - {kind: kill, targets: [0], slot: 137, trigger: firing, duration: 300ms}
```

Both runs were on the busy machine, and both fail the checker after the kill. In the first, queries waited up to 523 for a node that had
opened its port before reading its list. The port now opens last, so in the second run 53 queries were refused instead. In both, the node
needed about 2 s to listen and 4 to 5 s more to fetch, against a start allowance of 4.45 s that does not grow with the validator count.
The allowance was not changed. [The earlier benchmarks](earlier-benchmarks.md) have the second run.

## Later

**The slowest query at 20,000/s.** [Compact rows](duty-decoding.md#compact-rows) cut a refetch's CPU time by 60%. Three quiet runs of 40 slots
then had maxima of 22, 14 and 12, against the floor's 10, 11 and 6. No limit on background work was needed.

**The slowest query at 1,000,000 validators.** After [the restart work](restart-time.md#a-million-validators), six seeds of the scenario ran on the
quiet machine, two at a time on 16 cores each.

| Seed | 18545 | 28908 | 6498 | 11442 | 30403 | 9992 |
|-|-|-|-|-|-|-|
| `e169c16`: slowest query | 47 | 53 | 37 | 39 | 39 | 59 |
| Violations, all slow queries | 0 | 2 | 0 | 0 | 0 | 1 |
| With a semaphore that kept one processor free of request encoding and decoding (`00f256c`) | 53 | 75 | 31 | 36 | 35 | 33 |
| Violations | 2 | 6 | 0 | 0 | 28 | 20 |

The last two runs waited 43 s for the host's processors, the others under 1 s. Their restarted node was ready too late, and missed one slot
more than P5 allows.

The wrong guess was that two concurrent fetches held both processors. Slow queries occur in slots without a fetch too, so the semaphore was
removed. In a trace, each slot builds its rows for 4 to 9 and encodes them for 4 to 11, and a collection starts inside that work every
third or fourth slot. Its mark phase took 8 to 13, and once 54. Both processors are busy during such an overlap. That is the suspect, but the trace
had no slow query. Reusing a slot's buffers would remove most collections; subscribers share them, so that needs reference counts.
