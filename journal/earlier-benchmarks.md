# Earlier single-node figures

These describe commits up to `09579e0`. [The benchmarks](../docs/benchmarks.md) have the method and the current figures.

Hardware: a virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk. It ran nothing else, but its host is shared.
Commit `8092457` (128 slots; 1,536 firings per run in `library-40k` and in `stream-40k`, 384 in other cases) and the unoptimized
commit `ca7908d` (32 slots, with `bench/` copied in) ran alternately, three times each. A cell lists the three runs or their range.
The baseline's runs are shorter, which favours its maxima. Times are in milliseconds.

## Results at `8092457`

| Figure | Target | `8092457` | Floor | Result | Baseline `ca7908d` |
|-|-|-|-|-|-|
| Library lag, p50 | 1.5 × sync | 0.89, 0.92, 0.99 | 0.49, 0.50, 0.55 | **Missed**: 1.8 × | 2.6-2.7 |
| Library lag, p99 | 1.5 × sync | 2.7, 2.8, 3.2 | 1.7, 1.8, 2.5 | **Missed** in two runs: 1.6 × | 5.6-8.0 |
| Library lag, worst duty | 5 | 12, 7.2, 16 | 6.0, 5.2, 6.5 | **Missed** | 9.1-15 |
| HTTP lag with definitions, p50 | | 1.3, 1.3, 1.4 | 0.71, 0.73, 0.79 | | 3.0-3.2 |
| HTTP lag with definitions, p99 | 2 × (sync + write) | 4.2, 3.8, 4.5 | 2.8, 2.4, 2.4 | Met | 6.4-16 |
| The same under load¹, p99 | 10 | 8.5, 7.6, 6.8 | | Met | 8.3-15 |
| Peak RSS at 4 validators, MiB | 14 | 15.5, 15.5, 15.6 | | **Missed** | 17.3-17.6 |
| Peak RSS at 40,000, highest of four nodes | 40 | 36, 33, 39 | | Met | 32-43 |
| Peak RSS at 400,000 | 200 | 145, 150, 152 | | Met | 172-214 |
| CPU per epoch at 40,000, s | 0.25 | 0.25, 0.25, 0.27 | 0.13-0.14 at 4 validators | **Missed** in one run | 0.39-0.46 |
| CPU per epoch at 400,000, s | 1.5 | 1.16, 1.12, 1.19 | | Met | 1.30-1.64 |
| `QueryDuties`, cold caches, p99, µs | 10 | 8.2, 7.8, 28 | | **Missed** in one run | 8.2-9.8 |
| `QueryDuty`, allocations | 0 | 0 | | Met | 0 |
| HTTP query under load¹, open-loop, p99 | | 5.4, 6.2, 6.5 | | | 10-17 |
| The same, maximum of 5 million | 50 | 51, 60, 99 | | **Missed** | 54-84 |
| Reorg to fresh answers, no latency, maximum | Upstream + 100 | 106, 109, 108 | 36, 35, 40 | Met | 98-112 |
| The same with latency, p99 | 1,000 | 760, 975, 733 | | Met | 589-859 |
| Requests per fetch, median of six nodes | 2 | 1.32, 1.32, 1.36 | | Met | 1.25-1.29 |
| Restart to ready, indices, no latency, p50 | 200 | 173, 169, 159 | | Met; maximum 192-210 | 267-277 |
| The same with public keys | 200 | 190, 189, 183 | | **Marginal**²; maximum 216-236 | 300-341 |
| 1,000,000 validators: library lag, p99 | 10 | 2.8, 2.8, 4.4 | 2.5, 2.3, 3.0 | Met | 15-35 |
| 1,000,000 validators: peak RSS, MiB | 450 | 397, 297, 335 | | Met | 426-462 |
| 1,000,000 validators: exit during the start, maximum | 100 | 50, 85, 50 | | Met | Not run |
| 100 stalled subscribers: growth of peak RSS in the second half, MiB | 0 | 0, 0, 0 | | Met | 0-3.0 |

¹ 20,000 queries/s, a reorg with a refetch every third slot, and 32 subscribers that replay up to 100 slots every 1.7 s.
² Three more runs on another such machine gave 227, 231 and 183, and 239, 221 and 214 at the later commit `c6fa3a7`.

| Without a target, p50 | `8092457` | Baseline |
|-|-|-|
| First start to ready at 40,000 / 400,000 / 1,000,000 public keys, s | 0.31-0.35 / 2.8-2.9 / 7.2-7.9 | 0.33-0.37 / 3.0-3.3 / not run |
| Restart to ready at 400,000 public keys, s | 1.5-1.7 | 2.7-3.5 |
| `QueryDuty`, cold caches, p50 / p99, µs | 5.7-7.9 / 46-59 | 6.4-7.3 / 56-66 |
| `dutyd query` for a public key / a whole slot | 6-8 / 13-15 | Not run |
| `dutyd records` on 246 MiB, by slot / public key / cluster | 11-12 / 203-214 / 259-945 | Not run |

`dutysim run demo` followed each run, with the simulator of `8092457` for both. No run had a violation. The scenario injects faults,
and the figures include the duties that they delay.

| `demo` | `8092457` | Baseline |
|-|-|-|
| Excess lag of proposals, attestations and aggregations, p50 | 1.0-1.2 | 2.3-2.6 |
| Excess lag of proposals, p99 | 4.3, 1.8, 1.6 | 3.3, 4.7, 3.7 |
| Excess lag of attestations, p99 | 233, 233, 233 | 234, 4.0, 234 |
| Excess lag of aggregations, p99 | 1.7, 69, 1.6 | 91, 4.3, 66 |
| Query latency, p99 / maximum | 0.9-1.0 / 4-16 | 0.9 / 10-20 |
| Median operator: CPU per epoch, s / peak RSS, MiB | 0.7-0.8 / 17 | 0.9-1.0 / 19 |

## Later commits

`09579e0` and `b23fd4f` ran alternately, three times each, with 32 slots and only the cases below. The host was busier during the older
commit's runs, so lower lag is not a gain. `09579e0` misses the CPU target at 40,000 validators in all three runs.

| Figure | Target | `09579e0` | `b23fd4f` |
|-|-|-|-|
| Library lag, p50 | | 1.07, 0.97, 0.98 | 1.22, 1.06, 1.03 |
| Library lag, worst duty | 5 | 6.0, 3.3, 25 (the floor's: 5.5, 2.0, 14) | 10, 2.5, 3.3 |
| HTTP lag with definitions, p99 | | 3.1, 2.7, 2.7 | 4.3, 3.0, 3.4 |
| The same under load, worst of 96 | 10 | 5.5, 8.3, 10.6 | 8.0, 4.9, 6.1 |
| HTTP query under load, maximum of 1.3 million | 50 | 21, 49, 36 | 41, 35, 43 |
| Peak RSS at 4 validators, MiB | 14 | 15.1-15.2 | 15.1-15.3 |
| Peak RSS at 40,000, highest of four nodes | 40 | 39, 33, 30 | 42, 32, 33 |
| Peak RSS at 400,000 | 200 | 179, 141, 177 | 144, 149, 173 |
| CPU per epoch at 40,000, s | 0.25 | 0.30, 0.28, 0.26 | 0.31, 0.27, 0.28 |
| The same under load | | 83, 77, 79 | 79, 75, 75 |
| CPU per epoch at 400,000, s | 1.5 | 1.24, 1.16, 1.09 | 1.15, 1.17, 1.13 |
| Reorg to fresh answers with latency, p99 | 1,000 | 798, 683, 877 | 851, 859, 642 |
| Restart to ready, indices, p50 | 200 | 163, 154, 158 | 162, 153, 151 |
| The same with public keys | 200 | 201, 179, 205 | 219, 185, 180 |

## Throughput and fan-out

Commit `d4d1b51` and the daemon of `89eafdb`, which has no pooled buffers, ran alternately in shorter runs, with 8 to 12 cores per case.

| Figure | Target | `d4d1b51` | Floor | Result | `89eafdb` |
|-|-|-|-|-|-|
| HTTP queries per second | 75% of the floor | 52,428, 51,863, 52,379 | 69,966, 73,560, 75,603 | **Missed**: 74, 69, 69% | 65-66% |
| HTTP query under load, 27 slots, p99 | | 2.6-3.6 | 1.5-2.0 | | 3.3-5.2 |
| The same, maximum of 1.1 million | 50 | 16, 47, 23, 23, 27, 32 | 7-10 | Met in runs this short | 22-53 |
| HTTP lag under that load, worst of 81 firings | | 9.8, 3.5, 12, 19, 4.6, 3.9 | | | 5.1-27 |
| 10,000 subscribers: durable to last served, p50 | | 12-15 | | | 13-16 |
| The same, maximum of 54 to 60 firings | 50 | 42, 21, 20, 23, 24, 17 | | Met | 41-84 |

The percentage is the median of ten alternating pairs of seconds. It is about 8 points lower for `89eafdb` than it was for `8092457`
without CPU affinity (72.5-74.5%), so compare only within this table.

## A reorg and a crash at 1,000,000 validators

One `dutysim` run at `d4d1b51`, on 12 cores of a busy machine: four operators with 1,000,000 validators each, 500 queries/s, 24 slots.
[The journal](latency-under-load.md) has the scenario.

| Promise | Result |
|-|-|
| P1, P2, P4 | Held: 5.5 million firings, and exits within 72 ms. Peak RSS was 292 to 326 MiB. |
| P3 | **Failed.** No answer was wrong or stale, but one of 24,332 queries took 52 ms (p99 3.6). The restarted node refused connections and answered `unresolved` for longer than the checker allows. |
| P5 | **Failed** on the restarted node, which was ready about 7 s after the kill and missed one slot more than the checker allows. The kill cost no quorum. The reorg cost all operators one slot's attestations and aggregations, which the checker exempts. |

## The misses

Profiles and traces are from commits up to `d4d1b51`, on a busier machine of the same type. [The journal](firing-path.md) has what was tried.

| Miss | Profile and limit |
|-|-|
| Library lag, p50 and p99 | The target allows 0.25 ms beyond the sync. The kernel's timer takes 0.13 ms of it, and 0.6-0.8 ms at p99. Two actor steps, the marker write and the goroutine switches take 0.3 ms on a processor that was idle. Against timer plus sync, p50 is 1.4 to 1.5 times the floor. |
| Worst duty | The slowest `fdatasync` alone exceeded 5 ms in every run. |
| RSS at 4 validators | 10.5 MiB is the binary, mostly the standard library and the Prometheus client, which all processes of a host share. See [the footprint](daemon-footprint.md). |
| CPU at 40,000 | Half does not depend on the validator count. Approximate shares: the Go scheduler and its monitor 22%, requests and decoding 20%, the store 16%, the actor 16%, the stream 7%, encoding 5%, garbage collection 5%. |
| `QueryDuties` | It takes no lock and copies nothing. The run that missed had twice the others' wait for the host's processors. |
| HTTP throughput | The query handler is 14% of a connection's CPU time, and `QueryDuty` 6%. Socket writes are 33% and reads 13%. The floor has no router, timeouts or access check. `GOGC=100` gives 71-74%, at a higher RSS. |
| Slowest query under load | Queries need about one of the two processors. A refetch takes up to 0.8 of a processor and replays up to 0.4, so queries queue while those overlap. Runs of over 100 slots with pooled buffers, on a busy machine, had maxima of 75, 118 and 61, against the floor's 23, 67 and 23. **P3's 50 ms does not hold at this load.** See [the trace](latency-under-load.md). |
