# What the machines add to lag and query time

## Problem

On separate machines, excess lag had a p99 of 6 to 13 ms against a target of 5 ms, and 18 remote queries took over 50 ms in two runs
with faults. The question was how much of that is dutyd's.

`experiments/hostdelay` runs beside a simulation and measures what any program pays: a sleep at real-time priority, the same sleep
followed by one block's `fdatasync` (the *floor* of a durable firing), and the round trip of one byte over TCP.

## Lag

Each row is one run of `bifrost` on 12 operator machines, as they were allocated. Times are in milliseconds.

| Variant | Attestations' excess lag p50 / p99 | Highest steal time of a machine |
|-|-|-|
| 4 cores, store on a loop device, which the power-loss fault needs | 2.0 / 27 | 31% |
| 4 cores, store on the virtual disk, busy loops half of the time | 1.4 / 6.7 | 4% |
| 4 cores, virtual disk, `a9a3e6f` | 1.2 / 6.9 | 7% |
| 8 cores, virtual disk, `a9a3e6f`, two runs | 1.4 / 5.3 and 1.4 / 6.5 | 5% and 15% |

The tail belongs to single machines, and follows their steal time. These are machines of the last three runs:

| Steal time | Timer p99 | Floor p99 | From due time to receipt, p99 |
|-|-|-|-|
| 0.2% | 0.2 | 1.2 | 2.3 |
| 0.5% | 0.3 | 1.6 | 3.1 |
| 1.4% | 0.6 | 2.6 | 3.2 |
| 3.9% | 1.3 | 3.7 | 5.8 |
| 7.5% | 2.1 | 4.9 | 11 |
| 15% | 3.4 | 12 | 15 |

A halted virtual CPU waits for its host at every wake-up, and a firing has several: the timer, the disk's completions, the subscriber.
Four operators hold most duties, so one such machine sets the p99 of the whole collective.

| Option | Result | Decision |
|-|-|-|
| The virtual disk instead of the loop device | p50 falls by about 0.6 ms | Kept for runs without faults |
| 8 cores instead of 4 | No gain: the machines are 3 to 12% busy | Rejected |
| An idle-priority busy loop per CPU, so that none halts, switched every 16 s within one run | All firings' p50 1.38 to 1.26, but p99 5.4 to 5.8, and on the quietest machine 2.2 to 6.1 | Rejected |
| Select machines by their floor before the run | The best 12 of 36 had a floor of 2.4 to 3.4. Ten minutes later it was 2.3 to 5.4, and the middle 12 did as well. | No gain |

The first guess was that the simulator's own late timer, 7 to 8 ms at p99, was the floor. That figure is the worst of 500 samples per
second, so it is roughly a p99.998.

## Remote queries

The machines' network is a tunnel in user space. With no daemon involved, one byte's round trip within a site has a p99 of 4 to 13 ms and
stalls of up to 85 ms, often towards all peers of a machine at once. The longest come with bulk transfers. In a run with faults, 317 of
the 332 queries above 30 ms ended within 150 ms of such a stall on the same path.

The observers used to run the simulated beacon nodes too, so queries shared a tunnel with every duty response. Upstreams now have their
own machines, as real ones do. The next run had no violation, but its slowest query took 49 ms, and that was not enough:
the four [remote runs of `09579e0`](#earlier-runs) had 0, 1, 10 and 10 slow queries, each during a stall. Subtracting the network's
stalls in the checker was not done: it would weaken P3.

A variant with 120 slow subscribers, which catch up at the same instant, had 21 and 18 slow queries in two runs. Of the 18, nine coincided
with a stall. Nine took 215 to 241 ms during the catch-up, which fits one lost packet and TCP's minimum timeout; that was not confirmed.

### The cause of the stalls

A second probe sent 16-byte UDP datagrams every 10 ms without waiting for replies, ran a 5 ms timer on each virtual CPU, and counted the
memory balloon's interrupts. An incident is a group of overlapping round trips above 50 ms.

| Load | Paths × seconds | Incidents | Longest |
|-|-|-|-|
| `bifrost` for 192 slots | 12 × 384 | 2 | 69 |
| **None**, on the same machines | 16 × 390 | **7** | 64 |

So these machines miss 50 ms with no daemon, client or simulator running. Three kinds of stall were seen:

- The host preempts single virtual CPUs, for up to 41 ms each. One round trip can meet several.
- All of a machine's paths stop while each of its CPUs keeps time. That is below the guest, and was not examined further.
- Returning memory to the host stops the network. Freeing 256 MiB stalled all paths for 50 to 103 ms about 2 s later, in 8 of 8 trials,
  together with the balloon's free page report. 16 and 64 MiB did not. None of the stalls under `bifrost` had such a report.

| Guess | Test | Result |
|-|-|-|
| Our large events cause the stalls | Timeline of each incident | Partly. A large event was in flight in both incidents above, against 10% by chance, but in only one of the six with violations in the four earlier runs. |
| Pacing them helps | 5,780 bursts per variant, interleaved on 8 paths: the burst's median time, and round trips above 35 ms beside it | No burst: 0. 2 × 310 KB: 7.2 ms, 5. 2 × 155 KB: 5.0 ms, 3. With Reno for BBR: 6.9 ms, 2. Paced at 25 MB/s each: 13.6 ms, 0. **Rejected**: it doubles every large event's delivery time, and leaves the idle machines' stalls. |
| A query without an idle connection pays a handshake | Timeline | No. The slowest query of an incident is its first or nearly so, and Go hands a waiting request the first connection that becomes idle. |
| The congestion window restarts, or answers are large | `ss` | No. The scenario's answers fit one 60,000-byte segment, and a stream's window was 16 segments. |
| The observer is starved or writes history | Its CPU and timers | No. Observers were at most 20% busy, and their timers were on time during the violations. |
| Larger machines stall less | Six idle machines each of 2, 4 and 8 cores, for 400 s | No. After the first second, one 8-core machine had every incident. |

Queries that took three times the probe's stall were on other connections. The tunnel keeps order only within a connection: during the
97 ms incident, later queries to the same daemon took 19 ms. On idle machines, six parallel probes of one path once took 24, 24, 24, 49, 51 and 52 ms.

## Lag under faults

A restarted operator fires what is still inside its window, up to 0.97 s late. Excess lag compares that with a scheduler whose fourth
operator was on time, so the late firing raises it, while the same operator's silence would not. Nothing was changed: quorum lag is never
worse for the late firing. The lag of the three live operators is `undisturbed_excess_lag_ms`, and the benchmarks give both.

One pair of runs had the live operators' p99 at 2.1 to 2.9 times the run without faults. The guess was that replays on a shared observer
delayed them. Comparing the slots of one run removes most of the hosts' drift. These are the attestations' p50 / p99 from due time to receipt, on the
machines without a fault:

| Slots | That run (set B) | Set C |
|-|-|-|
| No fault | 4.6 / 23 | 4.0 / 11 |
| Power loss | 4.6 / 27 | 3.9 / 11 |
| Machine replaced | 4.2 / 17 | 3.8 / 14 |
| Partition | 4.4 / 16 | 4.3 / 18 |
| Slow and full disk | 4.3 / 15 | 3.9 / 26 |
| Pause and clock step | 5.5 / 29 | 4.2 / 29 |
| Rolling upgrade | 5.1 / 32 | 5.0 / 14 |

That run's slots without a fault were already at twice the other's. A phase has 14 to 47 slots, so its p99 is one or two events.

The pairs at `a415d9c` had ratios of 1.3, 1.5, 1.9 and 2.5. In the last one, the slots without a fault again had a p99 of 21, against 8 to 28 in the fault
phases. Only the largest operator changed. The median time from its sync to the receipt of its attestations, over 8 slots, rose from 5 to 8 ms to 8 to 14 ms,
while the next three stayed at 2 to 5. That operator had lost power, but the rise came over 40 slots after it fired again and outlasted a restart, and an
earlier run without faults had 6 to 13. Its events have about 220 KB. BBR's pacing of them is a candidate; it was not sampled during a slow period.

## Earlier runs

| Run | Machines × cores | Commit | Clock | Excess lag p50 / p99: proposals | Attestations | Aggregations | Attestations' quorum lag p50 / p99 | Duties | No quorum, with exempt | Violations |
|-|-|-|-|-|-|-|-|-|-|-|
| `bifrost` | 1 × 8 | `d3de957` | 0 | 1.2 / 3.7 | 1.1 / 3.5 | 1.1 / 2.9 | 270 / 464 | 225,600 | 0 | 0 |
| `bifrost` | 16 × 4 | `422e6cc` | 45 | 2.1 / 7.6 | 2.1 / 6.9 | 2.0 / 6.5 | 271 / 466 | 225,600 | 0 | 0 |
| `bifrost` | 16 × 4 | `083e808` | 46 | 2.0 / 12 | 2.0 / 8.3 | 2.0 / 8.2 | 272 / 465 | 225,600 | 0 | 0 |
| `bifrost`, remote | 16 × 4 | `422e6cc` | 47 | 3.3 / 13 | 4.5 / 13 | 4.6 / 13 | 275 / 468 | 225,600 | 0 | 0 |
| `bifrost-12s` | 16 × 4 | `cb5e8ae` | 45 | 2.0 / 8.2 | 2.0 / 7.3 | 1.9 / 6.0 | 282 / 453 | 338,400 | 0 | 0 |
| `bifrost-10x` | 52 × 8 | `cb5e8ae` | 60 | 1.9 / 5.9 | 1.8 / 7.6 | 1.8 / 7.0 | 240 / 490 | 1,665,600 | 0 | 0 |
| `bifrost-faults-external`, remote | 16 × 4 | `62bc118` | 46 | 2.5 / 251 | 3.4 / 58 | 3.3 / 11 | 280 / 490 | 592,200 | 0 | **13** |
| The same | 16 × 4 | `d3de957` | 45 | 3.2 / 25 | 3.7 / 61 | 3.6 / 33 | 291 / 492 | 592,200 | 0 | **6** |
| The same, upgrade from `b23fd4f`, separate upstreams | 16 × 4, 4 × 2 | near `997b817` | 45 | 2.5 / 106 | 3.0 / 44 | 2.9 / 9.5 | 279 / 490 | 592,200 | 0 | 0 |
| `bifrost` | 1 × 32 | `09579e0` | 0 | 1.2 / 4.1 | 1.0 / 2.4 | 1.0 / 2.2 | 270 / 464 | 225,600 | 0 | 0 |
| The same, seed 2 | 1 × 32 | `09579e0` | 0 | 1.1 / 2.3 | 0.9 / 1.9 | 0.9 / 2.0 | 236 / 483 | 225,600 | 0 | 0 |
| The same, seed 3 | 1 × 32 | `09579e0` | 0 | 1.1 / 2.1 | 1.0 / 2.1 | 1.0 / 2.1 | 294 / 491 | 225,600 | 0 | 0 |
| `bifrost`, set A | 16 × 4 | `09579e0` | 46 | 1.3 / 5.3 | 1.5 / 6.5 | 1.5 / 5.5 | 270 / 466 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `09579e0` | 43 | 1.4 / 4.5 | 1.4 / 5.4 | 1.3 / 6.2 | 271 / 464 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `09579e0` | 43 | 1.4 / 4.6 | 1.4 / 4.1 | 1.3 / 3.5 | 270 / 464 | 225,600 | 0 | 0 |
| `bifrost`, set B | 16 × 4 | `09579e0` | 43 | 1.4 / 3.0 | 1.3 / 4.4 | 1.3 / 4.5 | 270 / 464 | 225,600 | 0 | 0 |
| `bifrost-12s`, set A | 16 × 4 | `09579e0` | 51 | 1.5 / 6.9 | 1.5 / 5.0 | 1.4 / 4.9 | 279 / 452 | 338,400 | 0 | 0 |
| `bifrost`, set B, remote | 20 × 4 | `09579e0` | 43 | 2.8 / 6.6 | 3.4 / 9.0 | 3.4 / 10 | 272 / 466 | 225,600 | 0 | **10** |
| `bifrost-faults-external`, set B, remote | 20 × 4 | `b23fd4f`, upgraded to `09579e0` after the other faults | 43 | 3.3 / 107 | 4.1 / 50 | 4.0 / 16 | 281 / 493 | 592,200 | 0 | **1** |
| `bifrost`, set C, remote | 20 × 4 | `09579e0` | 44 | 2.4 / 15 | 3.6 / 12 | 3.6 / 11 | 276 / 468 | 225,600 | 0 | 0 |
| `bifrost-faults-external`, set C, remote | 20 × 4 | `09579e0` | 44 | 2.6 / 14 | 3.6 / 16 | 3.6 / 13 | 280 / 490 | 592,200 | 0 | **10** |

Sets A and B were the best and the middle third of 36 machines by an earlier sync test.
Sets B and C's slow queries took up to 81 and 97 ms. The live operators' excess lag p99 under faults was at most 2.9 and 1.3 times that without.

Two more runs were void, because some shards were started late or not at all.
A third was void because the fault tool's schedule slipped by 31 s, which put the faults outside their declared windows.

The rehearsal after it, near `f3adaa5` and with both probes running, had every quorum and **15** violations. Eight queries took up to 60 ms
in one stall of an observer's paths. Two queries of up to 65 ms, and five exits of the old binary of 113 to 134 ms, were on one machine with 15% steal time.
Its virtual CPUs were preempted for over 12 ms 194 times, against at most 17 times on any other machine.
