# Earlier benchmarks

These figures describe [the commits from 0.2.0 on](#between-020-and-040), [release 0.1.0](#release-010), whose state machine, clock check and store
have been replaced, and [the commits between those](#between-010-and-020). [The benchmarks](../docs/benchmarks.md) have the current ones.

## Between 0.2.0 and 0.4.0

This was the page of benchmarks at `657961ff`. Figures are of commit `ce0d258` unless another is named. "Release 0.4.0" and "this release" mean commits
shortly before `657961ff`.

### Method

- The machines are otherwise idle virtual machines with AMD EPYC cores, on shared hosts.
- A node has two processors, 2 s slots and a list of public keys. Its upstream has a median latency of 150 ms and a p99 of 3 s.
- Cluster sizes and queried validators follow Zipf's law. Every event and answer is compared with the chain.
- *Lag* runs from the due time until the firing has reached its subscriber. A *floor* is a process that does only the unavoidable work, in
  the same run: for lag, it sleeps, syncs and sends the same bytes.
- Commas separate runs. Times are in milliseconds unless stated. **Bold figures miss their target.**

### One node

On 4 cores, alternating with release 0.1.0 (in parentheses): `-cases '^stream-40k$' -slots 32`, and likewise for the other sizes. The target
is no more lag, CPU or memory than in 0.1.0. At 40,000, CPU and RSS are the median of four nodes, and the largest RSS was 35 (42). From 400,000
on, p99 is the slowest of 96 firings.

| Validators | Lag, p50 | Lag, p99 | Floor, p50 | CPU per epoch, s | Peak RSS, MiB |
|-|-|-|-|-|-|
| 40,000 | **2.03, 1.97, 2.03** (1.98, 1.80, 1.74) | 4.9, 3.0, **4.6** (5.1, 3.0, 2.6) | 1.5 (1.4-1.6) | 0.41, **0.40**, 0.39 (0.43, 0.39, 0.43) | 30, 28, 27 (34, 38, 30) |
| 400,000 | **3.7**, 3.9, **3.5**, 3.7 (3.4, 4.0, 3.2, 4.0) | **7.0, 8.1, 9.7**, 9.2 (6.7, 8.0, 9.5, 10.3) | 3.2-3.4 (2.8-3.5) | **1.17**, 1.08, **1.13**, 1.09 (1.02, 1.12, 1.05, 1.15) | **131**, 131, 131, 131 (130, 157, 144, 174) |
| 1,000,000 | **6.1, 6.0**, 6.0 (5.8, 5.8, 6.0) | 17, 11, 25 (53, 15, 83) | 4.9-5.2 (4.9-5.3) | 2.13, 2.06, 2.16 (2.29, 2.29, 2.36) | 401, 331, 314 (408, 337, 412) |

### The whole collective

`dutysim run SCENARIO --seed 1`, on machines × cores. `bifrost` (200 operators, `--set slot_count=40`) alternates with release 0.1.0 and the baseline
`ca7908d`; `bifrost-10x` (2,000 operators) and `per-seat` (40,000 processes) ran once. *Excess lag* is the time until three operators' subscribers hold an attestation,
minus that of a scheduler without latency. The floor is a bare sleep and
sync in the same run (`experiments/hostdelay`) on the median operator machine, and in parentheses on the worst. The target ratio is 2. No run had avoidable loss.

| Run | Code | Excess lag, p50 | p99 | Floor, p99 | Ratio | Slowest query | Violations |
|-|-|-|-|-|-|-|-|
| `bifrost`, 1 × 32 cores | `ce0d258` | 0.99, 1.00, 1.01 | 2.5, 2.6, 2.2 | 0.65, 0.79, 0.71 | **3.9, 3.3, 3.1** | 6, 7, 11 | 0 |
| | 0.1.0 | 0.93, 0.93, 0.98 | 1.9, 2.0, 1.9 | 0.88, 0.67, 0.88 | 2.1, 3.0, 2.2 | 5, 8, 10 | 0 |
| | `ca7908d` | 2.36, 2.35, 2.40 | 4.1, 4.3, 4.7 | 0.71, 0.76, 0.75 | 5.7, 5.7, 6.2 | 19, 11, 10 | 0 |
| `bifrost`, 16 × 4 | `ce0d258` | 1.38, 1.31, 1.47 | 15, 2.6, 3.6 | 1.4, 1.2, 1.5 (16, 2.8, 4.0) | **11, 2.1, 2.4** (0.9, 0.9, 0.9) | 52, 7, 10 | 0 |
| | 0.1.0 | 1.37, 1.34, 1.44 | 39, 6.2, 6.1 | 1.8, 1.6, 2.6 (39, 5.7, 7.5) | 22, 3.9, 2.4 (1.0, 1.1, 0.8) | 99, 29, 22 | 0 |
| | `ca7908d` | 3.38, 3.14, 2.92 | 22, 14, 7.1 | 2.5, 1.5, 1.3 (21, 13, 3.9) | 8.7, 9.3, 5.5 (1.0, 1.1, 1.8) | 59, 23, 11 | 1, 0, 0 |
| `bifrost-10x`, 52 × 8 | `ce0d258` | 1.46 | 3.3 | 1.35 (5.6) | **2.5** (0.6) | 23 | 0 |
| `per-seat`, 192 × 8 | `ce0d258` | 1.21 | 5.0 | 1.44 (15) | **3.5** (0.3) | **117** | **2** |

The two violations are queries of 85 and 117 ms just after a reorg, with 250 processes on 8 cores. Other queries over 50 ms coincided with a stall of the
simulator or the host. In `per-seat` the last process was ready after 13.9 s and had refetched 5.8 s after the reorg, and an epoch's first second has up to 9.2 times
the mean request rate. [The journal](scale-runs.md) has every duty type, CPU and memory.

### Three replicas per operator

`go run ./bench/collective run -replicas bench/collective/main-job.yaml`, and then `go run ./bench/collective report bin/collective`. It prints each phase beside its limit, and
compares every signer's duties with the chain. Its flags for several machines are [those of `dutysim run`](../docs/simulator.md#running-on-several-machines).

With 120,000 validators, 200 operators ran as 600 nodes on 12 machines, and their gateways on 4 others. Through power losses, partitions, pauses, a slow disk and a replaced
machine, each of which hit one replica of many operators, every signer performed each of 341,000 duties once and inside its slot. The median attestation
reached its signer 3.3 ms after the second replica's due time, where a sync and a message take 1.8. That was one run, at `cce67b9d`.
[The journal](collective-time.md) has every phase, also with 1,200,000 validators.

### A gateway

`-cases gateway -slots 14`, for release 0.4.0 on a busy machine (32 cores, load average 50 to 70), with 120,000 validators and equal clocks. *Added*
is the lag of the last of an instant's 3,750 duties, minus that at a single node. One replica is killed halfway. The target is 5 at p50 and 25
at p99, which is the slowest of 28 instants here. The floor sends the gateway's 2.9 MB once.

| Subscriber | Added, p50 | Added, p99 | Floor, p50 | Single node's lag, p50 |
|-|-|-|-|-|
| Reads the lines | **6.2, 6.3, 5.4** | **27**, 18, 19 | 1.7, 1.8, 1.8 | 2.9, 2.5, 3.4 |
| Go client, which also decodes them | **12, 10, 11** | **30, 26, 35** | 1.5, 1.8, 1.8 | 6.2, 7.7, 7.8 |

The gateway needs about 55 ms of CPU per slot, and 50 MiB. [The example signer](gateway-events.md#measurements) has performed an instant's duties after 80.

### Restart

On 4 cores: `-cases first-firing -node-cpus 0,1`, the time from exec to a firing whose window is open, over 8 restarts a run. The floor hashes
the list, reads 80 bytes per validator and syncs twice.

| Validators | Target | p50 | Maximum | Floor, p50 |
|-|-|-|-|-|
| 40,000 | 50 | 42, 41, 44 | 57, 49, 47 | 18, 20, 20 |
| 1,000,000 | 300, or 1.5 × floor | 297, 283, 309 | 340, 343, 357 | 211, 238, 218 |

### Peak load

For release 0.4.0: `taskset -c 2-7 go run ./bench -cases '^peak-400k$' -slots 14 -node-cpus 0,1`, and likewise for the other cases. The node has 10,000 cluster streams, 5,000 queries a second
and a scrape every 4.7 s. The first of three upstreams hangs, and a reorg replaces two epochs' duties. The floor only syncs, and writes events that it has encoded beforehand.
Release 0.3.0 is in parentheses. The targets are no query over 50 ms, no expired event, and a p99 of at most 1.5 times the floor's.

| Validators | Queries over 50 ms, of 140,000 | Slowest query | Expired events | Slot events, p99 | Floor | Attestations, p99 | Floor |
|-|-|-|-|-|-|-|-|
| 120,000 | 0 (462-1,280) | 20, 35, 22 (81-131) | 0 (0) | **184, 139**, 139 (263-314) | 96, 90, 121 | **48, 27, 50** (53-98) | 19, 16, 24 |
| 400,000 | 0 (13,400-15,111) | 37, 29, 22 (208-383) | 0 (0-252) | **143, 183**, 138 (419-456) | 94, 95, 117 | **118, 80**, 39 (133-152) | 28, 27, 33 |
| The same with TLS and scoped tokens | 0 | 33, 31, 29 | 0 | **215, 189**, 166 | 108, 103, 126 | **139, 93, 80** | 46, 32, 45 |
| 1,000,000 | **9, 97, 1** | **76, 70, 51** | 0, 0, **5,289** | **146, 178, 280** | 88, 90, 118 | **162, 74, 226** | 44, 41, 59 |

Up to 400,000 validators without TLS, 13% to 25% of slot events arrive over 100 ms after their due time. A node's scrape takes at most 16 ms without TLS, against 3.2 to 3.4 s for 0.3.0's
with 100,000 clusters. The quorum exporter's takes 30 ms with 100,000 clusters, and 82 with 250,000. The journal shows [where the time goes](peak-load.md).

### Fetching, CPU and memory

Commit `bbdb5afb`, alternating with 0.3.0 on 32 cores, with about eight cases at a time on processors of their own: `-cases CASE -slots 32 -node-cpus A,B`. A cell is a run's median, and after a semicolon
its maximum. [The journal](fetch-time.md) has the phases, and what stands in the way.

| Case | Target | Result | In 0.3.0 | Floor |
|-|-|-|-|-|
| `cold-400k-slow`: a first start with 400,000 keys, 11 a run | 4,000 | 3,354, 3,077, 2,910; **4,901, 5,042, 4,905** | 6,502, 5,355, 5,973; 8,661, 10,405, 8,895 | 800 without latency |
| `link-plain-slow`: a reorg at 40,000, three upstreams behind 100 Mbit/s | 1.2 × floor | 926, 952, 911; **1,416, 1,132, 1,113** | 999, 929, 1,690; 1,811, 2,019, 2,781 | 839 without latency |
| `link-gzip-slow`: the same, if they compress | 1.2 × floor | **314, 449, 346; 679, 536, 755** | 1,005, 930, 1,003; 1,965, 1,828, 2,010 | 226 without latency |
| `link-gzip`: the same without latency (an earlier commit) | 1.2 × floor | 238, 238, 238 | 853, 852, 852 | 226 |
| `route-committees-400k`: a reorg at 400,000, over loopback | | 209, 203, 182 | 467, 433, 416 | |
| `upload`: MB per epoch at 40,000 (an earlier commit) | The floor | 0.309, 0.309, 0.309 | 0.463, 0.463, 0.463 | 0.309 |
| `memory-1m`: peak RSS in MiB until the next epoch | 280 | 250, 246, 257 | 305, 403, 315 | 111 |
| The same through four reloads | 280 | **383, 365, 366** | 868, 860, 877 | |
| `cpu-40k`: s per epoch | That of `90bd462` | **0.34, 0.35, 0.34** | 0.41, 0.39, 0.35 | 0.04 |
| `cpu-idle`: s per eight 12 s slots, 4 validators | That of `90bd462` | **0.20, 0.22, 0.22** | 0.25, 0.23, 0.24 | 0.003, or 0.07 with the marker |

Side by side on a shared Xeon, `cpu-40k` took 0.28, 0.30, 0.29 s, against 0.19 three times for `90bd462` and 0.31, 0.31, 0.30 for `ca7908d`. `cpu-idle` took 0.18 three times, against 0.04 and 0.04 to 0.05.

### Under client load

On 8 cores: `taskset -c 2-7 go run ./bench -cases overload-400k -slots 104 -node-cpus 0,1`, and likewise
for the other sizes. Each load lasts 26 slots, or 78 firings, beside one unfiltered subscriber and 500 queries per second on established connections. Both floors share the
daemon's two cores. The targets are three times the same run's lag without load, 50 ms for a query, and five slots (10 s) to become live.

| Load | Validators | Lag, maximum | Floor | Slowest query | Floor | RSS, MiB | Last stream live, s |
|-|-|-|-|-|-|-|-|
| None | 40,000 | 4, 4, 3 | 5, 5, 5 | 6, 6, 6 | 5, 4, 5 | 28-29 |  |
|  | 400,000 | 8, 10, 7 | 6, 6, 7 | 19, 9, 19 | 6, 8, 6 | 122-124 |  |
|  | 1,000,000 | 10, 8, 8 | 10, 7, 8 | 27, 21, 32 | 7, 6, 5 | 252-292 |  |
| Whole slots in a loop on 64 connections (256 at 40,000) | 40,000 | 7, 8, **8** | 13, 9, 7 | 13, 10, 11 | 18, 16, 11 | 51-52 |  |
|  | 400,000 | 23, 10, 4 | 12, 10, 10 | 23, 36, 9 | 14, 21, 24 | 135-137 |  |
|  | 1,000,000 | 14, 8, 10 | 18, 15, 18 | **65**, 44, **65** | 32, 42, 32 | 297-309 |  |
| 300 clients request a whole slot and do not read | 40,000 | 4, 5, 5 | 5, 5, 4 | 18, 10, 5 | 14, 4, 6 | 53-53 |  |
|  | 400,000 | 11, 21, **28** | 9, 30, 11 | 6, 9, 26 | 9, 13, 14 | 148-155 |  |
|  | 1,000,000 | 28, 25, **26** | 15, 14, 22 | 9, 27, 44 | 11, 17, 22 | 317-335 |  |
| 10,000 cluster streams connect at once, and disconnect 120 ms before a due time | 40,000 | **12**, **13**, **8** | 7, 4, 3 | 29, 17, 13 | 10, 11, 9 | 79-91 |  |
|  | 400,000 | 9, 18, 9 | 6, 10, 6 | 22, 24, 22 | 12, 12, 11 | 165-181 |  |
|  | 1,000,000 | 17, 15, 18 | 9, 9, 9 | **60**, 11, **61** | 15, 14, 12 | 377-401 |  |
| The same, starting 100 slots behind | 40,000 | **13**, 10, **10** | 5, 5, 8 | 17, 17, 46 | 11, 35, 12 | 83-92 | 4.1, 2.7, 4.1 |
|  | 400,000 | 10, 14, 8 | 9, 8, 6 | 36, 36, 25 | 9, 13, 9 | 197-208 | 4.2, 7.7, 4.3 |
|  | 1,000,000 | 18, 20, **24** | 10, 19, 9 | 30, 49, 29 | 19, 11, 12 | 410-419 | 9.5, **11.3**, 9.5 |
| All at once | 40,000 | 6, 6, **8** | 8, 9, 7 | 16, 26, 19 | 27, 20, 18 | 116-132 | 4.0, 4.0, 4.1 |
|  | 400,000 | 21, 24, 15 | 24, 22, 16 | 40, 36, 23 | 21, 14, 27 | 220-242 | 5.7, 9.8, 5.9 |
|  | 1,000,000 | **42**, **53**, **35** | 41, 43, 45 | 46, 46, 44 | 30, 24, 27 | 461-488 | **12.9**, **12.7**, 9.3 |

No subscriber had a missed or expired duty. The slowest duty of a cluster stream took 112 to 173 ms at 1,000,000 validators, where an aggregation
expires after 167, so there is no margin; one run at 40,000 had 594. RSS is within 1.5 times the idle value, plus 8 KiB per stream and 48 KiB per whole-slot connection.
The journal has [each change's gain](idle-streams.md).

### Connection storms

For release 0.4.0, on a busy machine: `-cases storm -node-cpus 0,1`, with 40,000 validators, beside 1,000 queries a second on established connections. Each figure is the worst of three storms.

| Storm | Last one served | Slowest established query | Query on a new connection, p50; slowest |
|-|-|-|-|
| 10,000 subscribers connect at once | 899 | 13 | 0.8; **576** |
| The same with TLS and scoped tokens | 5,544 | 42 | 5.8; **5,383** |
| 2,000 queries connect at once | **161** | 32 | |
| 4,096 abandoned connections wait after a pause | | | 18; 21 |

### Queries, reloads and the exit

On 8 cores. Each figure is one run's median, unless stated.

| Case | Target | Result | Floor |
|-|-|-|-|
| `sets-40k`; `sets-400k`; `sets-1m`: whole slots per second, in percent of a handler that only writes them | 80 | 85, 84, 89; 131, 129, 130; 124, 116, 135 | 100 |
| `burst`: slowest query at 30,000 per second on new connections, default settings, 8 cores | 50 | 11, 6, 14 | 31, 14, 16 |
| `reload-400k`: adding one validator | 1.5 × parsing | 778, 478, **590** | Parsing: 567, 333, 369 |
| Removing one, which waits until the list is stored | 1.5 × parsing | **1,083, 550, 603** | Writing the list adds 45, 105, 37 |
| Unresolved answers for another cluster during those reloads | 0 | 0 | |
| `client-queries`: the last of 1,250 concurrent queries through the Go client, worst of 20 rounds, in 0.4.0 | 50 | 31, 38, 38 | 28, 35, 29 |
| `exit-subscribers`: exit with 10,000 streams, in 0.4.0 | 100, or 1.1 × the floor | **120, 122, 120** | Only closing the sockets: 93, 95, 94 |
| Exit after the loads above, at 1,000,000 validators | 100 | **128, 112, 138** | |

[The journal](call-survey.md) times the other calls.

### Commands

Wall time and peak RSS by `/usr/bin/time`, three runs, on loopback beside other jobs (load average 45 to 55). 0.3.0 and this release ran alternately, each against its own nodes,
which list 1,000,000 validators in 250,000 clusters. The floor is one HTTP response of the bytes that the command needs. `-cases survey-1m` times the same commands.

| Command | 0.3.0 | This release | Floor |
|-|-|-|-|
| `duties` | 3.5-4.2 s, 58 MiB | 0.01-0.02 s, 15 MiB | 3 ms |
| `validators` | 8.5-9.9 s, 1,517 MiB | 1.4-1.7 s, 127 MiB | 0.1 s |
| `validators --json` | 4.7-5.2 s, 863 MiB | 1.2-1.5 s, 127 MiB | 0.1 s |
| `quorum`, two operators | 24-27 s, 2,112 MiB | 2.0-2.9 s, 329 MiB | 0.05 s |
| The same while no duty has a quorum | 40 s, 2,906 MiB (one run) | 4.2-5.4 s, 857 MiB | |
| `maintenance` without `--operators` | | 0.02-0.03 s, 15 MiB | 3 ms |

| 40,000 validators in 10,000 clusters | `quorum` | `maintenance --operators` |
|-|-|-|
| Four operators | 0.2 s | 0.1 s |
| The same, one of them behind a gateway | 0.6-0.7 s | 0.3 s |
| 200 operators of unequal size | 0.4-0.6 s | 0.3-0.5 s |

The quorum exporter took 0.7% of a core and 52 MiB for the four operators, and 8% and 371 MiB for two with 1,000,000 validators (one minute each).
The journal has [each change's gain](fleet-commands.md).

`-cases explain` times [`dutyd explain`](../docs/explain.md) with 40,000 validators, 10,000 cluster streams and a beacon node without latency, on two processors of a loaded 32-thread Xeon.
The target is 1 s. A whole slot takes 138 ms at p50, or 197 (maximum: 262) if an attestation's whole window is read. One cluster takes at most 98.
Beside a closed loop of such requests, the cluster streams' lag is 13 ms at p50 (14 without it), and that of a stream of all duties 3.1 (1.8).

`experiments/handovertrial` runs seven [handovers](../docs/handover.md) between three processes with 40,000 validators, 12 s slots and clocks that are up to 980 ms apart,
on a loaded 32-thread Xeon. In each of three runs, all 109,275 duties fired once, and none late. A move of 400 validators by reloads lost 382 duties. In the last run, the command
returned 0.1 to 0.2 s after the old node's last duty of the slot for 400 validators, and 0.3 to 0.4 s for 20,000 to 40,000. The slowest move of any run took 1.1 s.

### Beacon API

Measured for this release with `-cases 'beacon-|fleet-'`. The beacon nodes have no latency. The first table is one run of 100 requests, with the client and the node on two idle processors
of a 32-thread Xeon. For the other figures, other jobs kept that machine busy (load average 40 to 100).

| Attester request to a node of 120,000 validators; target 50 | p50 | Maximum | Floor, p50 |
|-|-|-|-|
| 1 index | 0.12 | 5.2 | 0.08 |
| 1,000 indices | 0.65 | 1.8 | 0.28 |
| 120,000 indices, in order; shuffled | 32; 38 | 43; **52** | 15 |

While 256 clients request duties or forwarded routes in closed loops, a firing's lag is 1.2 to 2.4 ms (p90: 3.8 to 7.3), against 1.2 (3.4) without them.

A fleet has 300 processes of four validators, and two beacon nodes that each serve 240 requests a second. A run has five reorgs.

| Last process with the new attesters, s; target 1.5 | Median | Maximum |
|-|-|-|
| Each asks the beacon nodes | 2.7, 3.0 | 3.0, 3.6 |
| All ask one dutyd, at a load average of 42 | 0.7 | 1.0 |
| The same at 62, on 18 processors | 1.4 | **3.4** |
| The same at 80 to 96 | 1.2, 1.4, 1.4 | **2.1, 1.6, 2.1** |

### Store

One run on a week of 40,000 validators: `TMPDIR=/dev/shm go test ./internal/store -run '^$' -bench Store -cpu 2 -slots 50400`.

| Figure | Result |
|-|-|
| Size, at `0e53dff` | 313 MiB; 3.8 GiB in 0.1.0 |
| `dutyd records` for a slot; an epoch and a key; status `missed` | 7; 7; 3 |
| The same over the whole week, for a key; a cluster; proposals | **1,112; 1,144; 636** |

### On a busy host

On 2 cores and a disk of 300 MiB/s, alternating with 0.1.0: `-busy-host -slots 16`. Slots last 12 s, and a run has 48 firings, so p99 is the maximum.
The *lead* is `--commit-lead`. The page cache and CPU rows have the memory lock and the CPU weight.

| Condition | Target | Result | In 0.1.0 |
|-|-|-|-|
| Idle, lag p50; p90, medians of 9 hosts | No worse | **2.05; 3.2** | 1.62; 2.9 |
| The same on 4 cores, 8 slots | No worse | **1.91, 1.88**, 1.89; 2.2, **4.1, 4.1** | 1.81, 1.82, 1.94; 4.0, 2.4, 4.0 |
| Idle, lead of 1 s, p50; p99 (a bare sleep: p50 0.15-0.23) | | 0.90, 0.85, 0.74; 1.7, 1.2, 1.3 | |
| Steady disk neighbor, lead of 1 s, p99 | 3 × idle | 1.2, 1.0, 2.7 | 175, 12, 201 |
| Saturated disk, lead of 2 s, p90 | 3 × idle | 1.5, 1.1, 1.3 | 715, 683, 727 |
| Saturated disk and page cache pressure, no lead, p90 | | 565, 430, 336 | 615, 393, 553 |
| The same, divided by the floor | 1.1 | **1.21, 1.11**, 0.91 | 1.02, 0.85, 1.01 |
| The same, slowest query | 50 | 8.0, 8.2, 12 | 86, 53, 53 |
| Page cache pressure alone, slowest query | 50 | 17, 7.4, 15 | 18, 43, 26 |
| CPU bursts, p90 | 3 × idle | 4.6, 5.5, 7.0 | 22, 20, 22 |

### With a time daemon

Proposal lag from the true slot start with `--time-sources kernel`: 107 proposals per row on 2 cores, with the time server 20 ms away. None was early.
The target is a p99 within 5 ms of the root distance plus the clock's error. The last column is a longer run at `3224893`.

| Daemon | Lag p50 / p99 | In 0.1.0 | Over that bound, p99 | With a lead of 500 ms | Floor, p99 | Over it, longer run |
|-|-|-|-|-|-|-|
| chrony | 14 / 16 | 32 / 75 | 3.1 | 1.0 | 2.8 | **5.5** |
| chrony, poll 1,024 s | 20 / 29 | 213 / 501 | 2.9 | 0.6 | 3.5 | 3.9 |
| NTPsec (first root distance 950) | 19 / 503 | 87 / 503 | 2.6 | 0.0 | 2.9 | 4.0 |
| NTPsec, poll 1,024 s (950 throughout) | 502 / 504 | 502 / 504 | Below 0 | Below 0 | 2.9 | 4.5 |

### Beside Vouch

Vouch v1.13.2 (`bc042a3`) ran its own controller, scheduler and Beacon API client with stub accounts and signers, and only proposals and attestations. It stores nothing.
dutyd had a list of indices, stored every duty type, and sent those two to an HTTP subscriber without definitions. Both were built with Go 1.26.8 and ran side by side
with `GOMAXPROCS=2` on a virtual machine with 8 cores, each against its own `dutysim beacon` with the same seed. A run measures three epochs. The target is half of the CPU and a third of the RSS.

| | Vouch, 40,000 | dutyd, 40,000 | Vouch, 400,000 | dutyd, 400,000 |
|-|-|-|-|-|
| CPU per epoch, s | 0.653, 0.660, 0.703 | **0.340**, 0.317, 0.350 | 3.9, 4.5, 5.8 | 0.82, 0.75, 0.77 |
| Peak RSS, MiB | 98, 108, 98 | 30, 28, 27 | 1,045, 1,332, 880 | 113, 115, 110 |
| Attestation lag, p50 | 0.7, 0.7, 0.9 | 2.0, 1.9, 2.0 | 0.8, 0.8, 0.7 | 2.6, 2.5, 2.6 |
| Slowest duty | 652, 918, 1,744 | 5.4, 4.9, 5.2 | 691, 313, 1,776 | 5.9, 5.2, 5.9 |

Vouch lost one proposal, and dutyd none. Vouch's median is lower: it calls a function, where dutyd syncs a record and writes to a socket. Lag counts from each one's own due
time, and dutyd's proposals are due 500 ms later.

## Release 0.1.0

### Method

- A node has `GOMAXPROCS=2`, 2 s slots, 32 slots per epoch and 40,000 validators unless stated. Its upstream is another
  process, with a median latency of 150 ms and a p99 of 3 s. Daemons read lists of public keys unless stated.
- Each node has a new chain. Cluster sizes and queried validators follow Zipf's law. Every event, definition and answer is
  compared with that chain, and a record that is submitted before its due time fails the run.
- Lag runs from the due time, computed from the chain, until the firing's last event has arrived. Over HTTP that excludes the
  client's decoding. Without time sources a proposal is due `max-drift` into its slot.
- The floors repeat each firing half a slot later in a process with no scheduler: `clock_nanosleep`, `fdatasync` of the record's
  size in a preallocated file, and a loopback write of the event's size.
- 23 nodes run side by side on one disk, with their due times 7 ms apart. Throughput, restarts and the CLI run afterwards.
- CPU is measured in the steady state with one HTTP subscriber. Peak RSS includes the start.

Hardware: a virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk. It ran nothing else, but its host is shared.
Commit `561ab00` (128 slots; 1,536 firings per run in `library-40k` and in `stream-40k`, 384 in other cases) and the earlier `0303b37`
(32 slots, with `bench/` copied in) ran alternately, three times each. The unoptimized baseline `ca7908d` ran for 32 slots, three times, on
another machine of this type. Shorter runs favour maxima. A cell lists the three runs or their range. Times are in milliseconds.

### Results

| Figure | Target | `561ab00` | Floor | Result | `0303b37` | Baseline `ca7908d` |
|-|-|-|-|-|-|-|
| Library lag, p50 | 1.5 × sync | 0.99, 0.95, 0.93 | 0.55, 0.53, 0.52 | **Missed**: 1.8 × | 0.90-1.06 | 2.6-2.7 |
| Library lag, p99 | 1.5 × sync | 2.4, 2.7, 2.5 | 1.8, 1.4, 1.6 | **Missed** in two runs: 1.9 and 1.6 × | 2.0-4.4 | 5.6-8.0 |
| Library lag, worst duty | 5 | 4.6, 5.2, 6.8 | 6.4, 4.5, 27 | **Missed** in two runs | 4.0-5.6 | 9.1-15 |
| HTTP lag with definitions, p50 | | 1.35, 1.32, 1.29 | 0.79, 0.75, 0.73 | | 1.17-1.53 | 3.0-3.2 |
| HTTP lag with definitions, p99 | 2 × (sync + write) | 3.5, 3.3, 3.4 | 2.4, 2.1, 2.0 | Met | 3.2-5.7 | 6.4-16 |
| The same under load¹, p99 | 10 | 5.6, 4.5, 5.7 | | Met | 5.8-19 | 8.3-15 |
| Peak RSS at 4 validators, MiB | 14 | 15.7, 15.7, 15.8 | | **Missed** | 15.2-15.3 | 17.3-17.6 |
| Peak RSS at 40,000, highest of four nodes | 40 | 34, 30, 38 | | Met; 42, 32, 33 under load¹ | 30-39 | 32-43 |
| Peak RSS at 400,000 | 200 | 157, 186, 133 | | Met | 139-157 | 172-214 |
| CPU per epoch at 40,000, median of four nodes, s | 0.25 | 0.24, 0.22, 0.22 | 0.17-0.18 at 4 validators | **Marginal**: highest node 0.28, 0.24, 0.26 | 0.26-0.32 | 0.39-0.46 |
| CPU per epoch at 400,000, s | 1.5 | 0.89, 0.81, 0.77 | | Met | 1.08-1.30 | 1.30-1.64 |
| `QueryDuties`, cold caches, p99, µs | 10 | 40, 33, 29 | | **Missed** | 27-50 | 8.2-9.8 |
| `QueryDuty`, allocations | 0 | 0 | | Met | 0 | 0 |
| HTTP queries per second, in thousands² | 75% of the floor | 41.4, 43.3, 41.4 | 55.1, 54.7, 53.2 | **Marginal**: 75.2, 78.7, 76.6% | 74.5-77.9% | |
| HTTP query under load¹, open-loop, p99 | | 4.1, 3.8, 3.8 | 3.0, 2.8, 2.7 | | 4.1-5.7 | 10-17 |
| The same, maximum of 5 million | 50 | 29, 26, 29 | 26, 24, 25 | Met | 21-44 | 54-84 |
| Reorg to fresh answers, no latency, maximum | Upstream + 100 | 57, 53, 64 | 36, 34, 35 | Met | 101-111 | 98-112 |
| The same with latency, p99 | 1,000 | 802, 709, 730 | | Met | 688-1,059 | 589-859 |
| Requests per fetch, median of six nodes | 2 | 1.31, 1.41, 1.39 | | Met | 1.29-1.42 | 1.25-1.29 |
| Restart to ready, indices, no latency, p50 | 200 | 133, 134, 135 | | Met; maximum 154-172 | 172-180 | 267-277 |
| The same with public keys | 200 | 159, 148, 165 | | Met; maximum 188-207 | 195-219 | 300-341 |
| 1,000,000 validators: library lag, p99 | 10 | 3.1, 3.8, 2.7 | 2.5, 2.3, 2.5 | Met | 3.2-5.0 | 15-35 |
| 1,000,000 validators: peak RSS, MiB | 450 | 358, 347, 332 | | Met | 354-374 | 426-462 |
| 1,000,000 validators: exit during the start, maximum | 100 | 55, 47, 56 | | Met | 48-62 | |
| 10,000 subscribers, one per cluster: durable to last served, p99 | | 18, 20, 20 | | | 18-22 | |
| The same, maximum | 50 | 21, 56, 79 | | **Missed** in two runs | 18-22 | |
| 10,000 subscribers: exit, maximum of five | 100 | 273, 192, 225 | 77-115³ | **Missed** | 207-223 | |
| 100 stalled subscribers: growth of peak RSS in the second half, MiB | 0 | 0, 0, 0 | | Met | 0 | 0-3.0 |

¹ 20,000 queries/s, a reorg with a refetch every third slot, and 32 subscribers that replay up to 100 slots every 1.7 s.
² The percentage is the median of ten alternating pairs of seconds. The restart and exit cases run beside this one.
³ A process that only closes 10,000 sockets on two processors: `go run ./exit` in `experiments/`, on another machine of this type.

| Without a target, p50 | `561ab00` | `0303b37` | Baseline `ca7908d` |
|-|-|-|-|
| First start to ready at 40,000 / 400,000 / 1,000,000 public keys, s | 0.27-0.30 / 2.5-2.7 / 5.8-6.7 | 0.28-0.35 / 3.1-3.2 / 6.7-8.0 | 0.33-0.37 / 3.0-3.3 / not run |
| Restart to ready at 400,000 / 1,000,000 public keys, s | 1.2-1.3 / 3.1-3.4 | 1.6-1.9 / 4.4-4.8 | 2.7-3.5 / not run |
| `QueryDuty`, cold caches, p50 / p99, µs | 6.3-8.0 / 69-85 | 5.1-7.9 / 55-91 | 6.4-7.3 / 56-66 |
| `dutyd query` for a public key / a whole slot | 7-8 / 15-16 | 8 / 14-16 | |
| `dutyd records` on 246 MiB, by slot / public key / cluster | 12-20 / 195-220 / 771-1,696 | 12-15 / 212-223 / 732-895 | |

#### A reorg and a crash at 1,000,000 validators

Six seeds of a `dutysim` scenario at `e169c16`, each on 16 cores of that machine: four operators with 1,000,000 indices each, 500 queries/s,
24 slots. [The journal](latency-under-load.md#1000000-validators) has the scenario.

| Promise | Result |
|-|-|
| P1, P2, P4, P5 | Held in every run. Exits took up to 50 ms. |
| P3 | **Failed** in two runs. No answer was wrong or stale, but 3 of 143,000 queries took 51 to 59 ms. |

The start has little margin: in two runs of `00f256c` on a contended host, the restarted node missed one slot more than P5 allows.

### The misses

The profiles are from commits before `561ab00`, on a busier machine of the same type. [The journal](firing-path.md) has what was tried.

| Miss | Profile and limit |
|-|-|
| Library lag, p50 and p99 | The target allows 0.27 ms beyond the sync. The kernel's timer takes 0.13 ms of it, and 0.6-0.7 ms at p99. Two actor steps, the marker write and the goroutine switches take 0.3 ms on a processor that was idle. |
| Worst duty | The slowest `fdatasync` alone took 4.5 to 27 ms. |
| RSS at 4 validators | 10.6 MiB is the binary, mostly the standard library and the Prometheus client, which all processes of a host share. See [the footprint](daemon-footprint.md). |
| CPU at 40,000 | Most does not depend on the validator count. Approximate shares: requests and decoding 17%, the actor 17%, encoding 16%, the stream 15%, the Go scheduler 9%, the store 7%, logs and metrics 7%, garbage collection 6%. |
| `QueryDuties` | It takes no lock and copies nothing; p50 is 4.4-5.5 µs. `0303b37` has the same p99 on the same machine. Why the baseline's is lower, on another, is not known. |
| Last of 10,000 subscribers | At most 3 of a run's 384 firings exceeded 21 ms. In [an earlier trace](latency-under-load.md), slow firings overlapped a garbage collection with 20,000 stacks to scan. |
| Exit with 10,000 subscribers | About 100 ms close the sockets, 45 follow the end of `main`, and 50 are the daemon's own. Without that part it took 133-154. **P4's 100 ms does not hold at this count.** See [exit time](exit-time.md). |
| Slowest query at 1,000,000 | Not confirmed. Preparing a slot keeps a processor busy for about 15 ms, and a garbage collection, which uses the other, often starts inside that work. |

### Beside Vouch

Vouch v1.13.2 (`bc042a3`) ran its own controller, scheduler and Beacon API client, with stub accounts and signers. It had no sync
committee duties, aggregations, committee subscriptions or `block` events, and it stores nothing. dutyd `8092457` ran as a daemon with
a list of indices, stored every duty type, and sent proposals and attestations without definitions to an HTTP subscriber.

Both were built with Go 1.26.8 and ran at the same time with `GOMAXPROCS=2`, each against its own `dutysim beacon` with the same seed and
the latency above. The machine was of the same type, at a load average of 14 to 29. Each of three runs measured three epochs. Neither lost a duty.

| | Vouch, 40,000 | dutyd, 40,000 | Vouch, 400,000 | dutyd, 400,000 |
|-|-|-|-|-|
| Attestation lag, p50 | 0.8, 0.8, 0.7 | 1.9, 2.1, 2.0 | 0.9, 0.9, 0.8 | 2.8, 3.3, 3.1 |
| Proposal lag, p50 | 0.8, 0.5, 1.1 | 1.6, 2.1, 1.8 | 0.9, 0.6, 1.2 | 1.7, 2.2, 1.8 |
| Worst duty | 960, 428, 886 | 78, 8.1, 5.0 | 1,017, 466, 947 | 14, 6.8, 5.9 |
| Peak RSS, MiB | 132, 92, 104 | 24, 29, 24 | 1,336, 885, 1,146 | 115, 127, 115 |
| CPU per epoch, s | 0.56, 0.74, 0.94 | 0.36, 0.37, 0.38 | 5.0, 5.1, 6.1 | 1.2, 1.2, 1.2 |

Vouch's median is lower: it calls a function, where dutyd syncs a record and writes to a socket. Lag counts from each one's own due time.
Vouch proposes at the slot's start on its wall clock; without time sources dutyd proposes 500 ms later.

### Whole collective

Each row is one run of a [scenario](../docs/simulator.md), with seed 1 unless stated, on virtual machines with AMD EPYC cores and shared hosts. Their speed
varies by up to a factor of 2, and their network is a software tunnel with a round trip of about 2 ms. Runs on several machines have
four sites 80 ms apart, and upstreams on machines of their own. Subscribers run beside their operator unless marked remote. Remote runs
keep their stores on a loop device, which can drop unsynced writes. A machine was replaced if a bare sleep and sync on it had a p99 above 5 ms:
one of set D after three runs, and two of set E before its run. No other machine was selected.

"Clock" bounds a machine's error against the reference clock. It is mostly half of the round trip between sites. It applies to quorum
lag. Excess lag compares times on one machine, or within one site for remote subscribers. Times are in milliseconds.

| Run | Machines × cores | Commit | Clock | Excess lag p50 / p99: proposals | Attestations | Aggregations | Attestations' quorum lag p50 / p99 | Duties | No quorum, with exempt | Violations |
|-|-|-|-|-|-|-|-|-|-|-|
| `bifrost` | 1 × 32 | `a415d9c` | 0 | 1.2 / 7.4 | 1.1 / 5.3 | 1.1 / 5.3 | 270 / 465 | 225,600 | 0 | 0 |
| The same, seed 2 | 1 × 32 | `a415d9c` | 0 | 1.6 / 5.0 | 1.4 / 5.1 | 1.3 / 4.9 | 236 / 484 | 225,600 | 0 | 0 |
| The same, seed 3 | 1 × 32 | `a415d9c` | 0 | 1.0 / 3.4 | 1.0 / 2.1 | 1.0 / 2.3 | 294 / 491 | 225,600 | 0 | 0 |
| `bifrost`, alternating with `0303b37` | 1 × 32 | `1ce8b34` | 0 | 1.3 / 3.8 | 1.1 / 2.8 | 1.1 / 3.2 | 271 / 464 | 225,600 | 0 | 0 |
| The same | 1 × 32 | `1ce8b34` | 0 | 1.1 / 2.4 | 1.0 / 2.2 | 1.0 / 1.9 | 270 / 464 | 225,600 | 0 | 0 |
| The same | 1 × 32 | `1ce8b34` | 0 | 1.1 / 4.1 | 1.0 / 2.1 | 0.9 / 2.0 | 270 / 464 | 225,600 | 0 | 0 |
| `bifrost`, set D | 16 × 4 | `a415d9c` | 45 | 1.5 / 4.2 | 1.5 / 6.7 | 1.5 / 5.2 | 270 / 465 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `a415d9c` | 45 | 1.5 / 5.4 | 1.4 / 4.6 | 1.4 / 4.3 | 270 / 465 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `a415d9c` | 44 | 1.4 / 6.2 | 1.4 / 4.3 | 1.4 / 4.7 | 270 / 465 | 225,600 | 0 | 0 |
| `bifrost`, set D with one machine replaced | 16 × 4 | `a415d9c` | 43 | 1.4 / 3.9 | 1.4 / 5.2 | 1.4 / 6.2 | 270 / 464 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `a415d9c` | 43 | 1.3 / 5.5 | 1.4 / 4.2 | 1.3 / 3.8 | 270 / 464 | 225,600 | 0 | 0 |
| The same | 16 × 4 | `a415d9c` | 43 | 1.3 / 3.0 | 1.3 / 3.9 | 1.3 / 4.3 | 270 / 464 | 225,600 | 0 | 0 |
| `bifrost-12s`, set E | 16 × 4 | `a415d9c` | 45 | 1.4 / 5.4 | 1.5 / 4.6 | 1.4 / 4.0 | 280 / 452 | 338,400 | 0 | 0 |
| `bifrost-10x` | 52 × 8 | `09579e0` | 53 | 1.6 / 4.5 | 1.7 / 4.2 | 1.6 / 4.2 | 239 / 490 | 1,665,600 | 0 | 0 |
| `bifrost`, set F, remote | 20 × 4 | `a415d9c` | 45 | 2.2 / 10 | 2.9 / 11 | 2.9 / 9.3 | 272 / 466 | 225,600 | 0 | 0 |
| `bifrost-faults-external`, set F, remote | 20 × 4 | `a415d9c` | 47 | 2.5 / 105 | 3.3 / 48 | 3.2 / 11 | 278 / 492 | 592,200 | 0 | 0 |
| The same | 20 × 4 | `0303b37`, upgraded to `a415d9c` after the other faults | 44 | 2.4 / 104 | 3.0 / 16 | 3.1 / 11 | 277 / 490 | 592,200 | 0 | 0 |
| `bifrost`, set G, remote | 20 × 4 | `a415d9c` | 43 | 2.6 / 5.5 | 3.3 / 8.8 | 3.3 / 7.6 | 273 / 466 | 225,600 | 0 | 0 |
| `bifrost-faults-external`, set G, remote | 20 × 4 | `a415d9c` | 44 | 2.7 / 106 | 3.3 / 47 | 3.3 / 12 | 280 / 495 | 592,200 | 0 | **2** |
| The same | 20 × 4 | `0303b37`, upgraded to `a415d9c` after the other faults | 44 | 2.6 / 105 | 3.5 / 44 | 3.5 / 13 | 280 / 490 | 592,200 | 0 | **4** |
| `per-seat` | 192 × 8 | `561ab00` | 97 | 1.3 / 10 | 1.3 / 5.9 | 1.1 / 4.8 | 116 / 462 | 204,421 | 485¹ | 0 |

¹ All were due during the refetch after the reorg. The reorg also moved 9,900 attestations to slots that had passed.

| Target | Result | Cause of a miss |
|-|-|-|
| `bifrost`: excess lag p99 ≤ 3 on one machine | Met in one of six runs, and **missed** by proposals only in two. **Missed** on [8 cores](simulator-harness.md#one-machine-with-8-cores) | The tail follows [the host's contention](simultaneous-firing.md): the virtual CPUs waited 5 s for the host in the run that met it, and 10 to 84 s in the others. The proposals' p99 is the worst of a run's 64 slots. |
| The same ≤ 5 on separate machines | Met in one of six runs, and **missed** by proposals only in three. At 12 s slots, **missed** by proposals only. **Missed** with remote subscribers. | [The hosts' contention](host-delay.md): beside these runs, a bare sleep and sync had a p99 of 3.9 to 9.1 on the worst machine. [90% of a slow firing](wakeup-count.md) is in the timer, the sync and the socket. With 27% steal time on one large operator's machine, the p99 was 16 to 22. One byte's round trip has a p99 of 5 to 9. |
| `bifrost`: no violation | Met in these runs. In [runs of `09579e0`](host-delay.md#earlier-runs), remote queries took up to 81, and 97 with faults. | |
| `bifrost-10x`: p99 and cost per validator ≤ 1.5 × `bifrost` | Met, against the median of [its commit's four runs](host-delay.md#earlier-runs): p99 at most 1.0 ×, CPU 0.8 ×, RSS 1.0 × | |
| Faults: every quorum, no acknowledged record lost on a surviving disk | Met in all four runs | |
| Faults: no violation | Met on set F. **Missed** on set G, where 2 and 4 of 617,000 remote queries took 51 to 55. | Each run had one stall, in which one byte's round trip on that path took 49 and 33; in the second, that machine's bare sleep and sync took 54. [Idle machines](host-delay.md#the-cause-of-the-stalls) have round trips above 50 too. |
| Faults: lag ≤ 2 × the run without faults | Quorum lag met: at most 1.1 ×. The live operators' excess lag p99, worst duty type: 1.3 and 1.5 × on set F; 2.5 × (**missed**) and 1.9 × on set G. | The largest operator's events took longer to arrive, [also in slots without a fault](host-delay.md#lag-under-faults); the cause is not established. The rows above also count the late firings of restarted operators and of those with a slow disk, and are up to 19 ×. |
| `per-seat`: busiest second ≤ 3 × the mean | Met: 1.9 ×, of 33,595 requests/s. At 12 s slots a [model](probe-bursts.md) of 5,000 processes gives 2.7 to 2.8 ×. | |
| `per-seat`: start within 1.5 × of capacity (8.75 s) | Met: 11.4 s sampled (1.30 ×); the last process was ready at 12.5 s (1.42 ×) | In the model, a start in the first half of an epoch has a lower floor and takes 1.5 to 1.6 × |
| `per-seat`: refetch within 1.5 × of capacity (2.5 s) | Met: 2.8 s sampled (1.11 ×); the last process took 3.3 s (1.33 ×) | The hedge timing [is tuned to this capacity](hedge-recovery.md#costs-and-limits). At 80% of it the model takes 1.6 to 1.9 ×. |
| `per-seat`: no retry storm | Met: 39 requests per process for the 14 of a start, and 9 for the 4 of a refetch | These include rejected and routine requests |
| `per-seat`: duties due soonest first | Met by epoch after the reorg: medians of 1.6 s for the current one and 2.3 s for the next; 87% of the processes had that order | The next epoch is also requested while a slow response for the current one is awaited. At the start only the model measures it: 7.6 s and 8.0 s. |
| `per-seat`: no violation | Met. The slowest query took 87, for at least 37 of which the simulator itself was stalled. | [Two runs of earlier commits](fleet-resolve.md#runs-on-separate-machines) had violations from packet loss and a stalled machine |

`per-seat` has one upstream on each of 32 machines, and 250 processes on each other one. No machine was left out, and none lost
many packets. Sampled times are those of the last `unresolved`
answer to 2,000 queries per second. Times of processes are from the `ready` and `reorg changed duties` lines of all 40,000 logs.

| Real fault | Firings lost by the affected operators, range of four runs | From the fault's end to full firing |
|-|-|-|
| Power loss of a machine for 6 s | 36,988 to 38,326 | 58 s: the `history_unknown` fence lasts to the epoch's end |
| Machine replaced, down for about 47 s (set F) or 85 s (set G) | 14,944 to 28,682 | 42 s on set G, for the same reason. Set F recovered inside the declared window. |
| Site partitioned for 16 s | 0 | |
| Disk limited to 100 operations/s for 28 s | 12 to 114 | At most 7 s² |
| Disk full for 28 s | 5,439 to 6,156 | At most 7 s² |
| Machine paused for 15 s | 12,519 to 12,578 | At most 7 s² |
| Clock 4 h ahead for 15 s | 0 | At most 7 s² |
| Rolling upgrade or restart, per site | 218 to 2,144 | 2.3 to 4.9 s |

² Measured at the first firing after the fault's declared window, which ends 5 to 6 s after the fault.

#### Soak

Three runs of `soak` at commit `a415d9c`, each for one hour on a 4-core virtual machine: 40,000 validators on 16 operators, 2 s slots and
continuous random faults. Times are in milliseconds, and exclude operators that were down or paused.

| Seed | Faults | Firings | Duties | No quorum, all exempt | Queries | Slowest query | Slowest exit | Violations |
|-|-|-|-|-|-|-|-|-|
| 1190 | 1,082 | 22,879,341 | 6,160,069 | 131,129 | 1,708,202 | 24 | 14 | 0 |
| 1191 | 1,096 | 23,062,742 | 6,150,948 | 106,438 | 1,724,965 | 115 | 47 | **14** |
| 1192 | 1,091 | 22,873,680 | 6,152,757 | 135,737 | 1,716,511 | 26 | 14 | 0 |

The 14 violations are slow queries in two incidents, each on several operators at once. The larger one was during a reorg's refetch.
That machine's CPUs waited 752 s for their host, against 318 and 125 s, and the simulator's own timer was up to 45 ms late.

| Mean per operator, range over the runs | Minutes 0-15 | 15-30 | 30-45 | 45-60 |
|-|-|-|-|-|
| RSS, MiB | 18.4-18.5 | 18.5-18.7 | 18.6-18.7 | 18.5-18.7 |
| Goroutines | 53-54 | 53 | 52-55 | 52-55 |
| File descriptors | 29-30 | 29 | 28-30 | 29-31 |
| Disk, MiB, with 10 minutes of retention | 6.8-7.4 | 10.3-10.6 | 9.2-10.8 | 10.0-10.6 |

The faults restart each operator every few minutes, which could hide a leak. So one 48-minute run of `01c8031` had only faults that restart no
operator: 8 operators, 8,000 validators and 180 epochs of 8 slots, on a busy machine. Added code made each daemon reload its list and collect
its garbage every 10 s. It had no violation. Each figure is the mean of the operators' medians.

| Minutes | 0-8 | 8-16 | 16-24 | 24-32 | 32-40 | 40-48 |
|-|-|-|-|-|-|-|
| Live heap, KiB | 2,212 | 2,243 | 2,213 | 2,312 | 2,347 | 2,374 |
| RSS, MiB | 18.0 | 18.5 | 18.4 | 19.1 | 19.2 | 18.9 |
| Goroutines | 57 | 54 | 52 | 54 | 56 | 54 |
| File descriptors | 37 | 36 | 35 | 36 | 38 | 37 |

Goroutines and descriptors do not leak. In the heap profiles of another such run, what grew was the store's cache of segment indexes, which
is limited to about 2.5 MiB, and metric series, whose labels have fixed values.
[The journal](soak.md) has both runs, and the defects that earlier ones found.

### Measured quorum lag

`dutysim run SCENARIO --seed N` at commit `09579e0`: 40,000 validators, 16 operator processes, 16 slots of 2 s, clocks off by up to ±500 ms and ±100 ppm. `aligned` has three correct sources and one that is 400 ms wrong. Cells are absolute quorum lag in milliseconds for seeds 1, 2 and 3, or 4, 5 and 6 with 52 slots (`--set slot_count=52`). At either length, a p99 is close to the worst slot. The machines are AMD EPYC virtual machines on shared hosts, each with one disk for all of its operators.

| Scenario | Machines × cores | Proposer p50 | Proposer p99 | Attester p50 | Attester p99 | Aggregator p99 | Sync types p99 |
|-|-|-|-|-|-|-|-|
| `demo` (no sources) | 1 × 8 | 797, 499, 877 | 952, 882, 980 | 295, 218, 351 | 500, 499, 500 | 452, 500, 500 | 500, 500, 500 |
| `aligned` | 1 × 32 | 1.7, 1.5, 1.6 | 2.1, 2.3, 2.5 | 2.2, 2.3, 2.4 | 3.2, 3.0, 2.7 | 3.0, 2.6, 2.8 | 3.2, 3.1, 2.8 |
| `aligned-one-dead` | 1 × 32 | 1.6, 1.7, 1.5 | 2.4, 2.9, 3.8 | 2.1, 2.1, 2.1 | 2.8, 3.4, 2.6 | 2.3, 2.3, 3.0 | 2.8, 3.5, 3.1 |
| `aligned`, 52 slots | 1 × 32 | 1.7, 1.6, 1.6 | 3.2, 2.1, 3.0 | 2.4, 2.4, 2.2 | 3.5, 3.7, 2.8 | 2.7, 3.0, 2.7 | 3.5, 3.7, 2.9 |
| `aligned-one-dead`, 52 slots, commit `a6e5d2e` | 1 × 32 | 1.7, 1.9, 1.7 | 4.95, **13**, 3.7 | 2.1, 2.5, 2.2 | 3.2, **24**, 3.1 | 3.3, **16**, 2.6 | 3.4, **24**, 3.1 |
| `aligned`, each seat of a cluster on another machine | 5 × 4 to 8 | 3.4, 4.2, 3.6 | 4.8, **6.7**, **5.2** | 1.8, 1.7, 2.0 | 2.7, 4.5, 3.7 | 4.8, 4.4, 3.6 | 4.9, 4.6, 3.8 |
| `aligned-one-dead`, the same | 5 × 4 to 8 | 5.4, 4.4, 3.8 | **8.7**, **8.9**, **5.5** | 1.9, 2.0, 2.2 | 2.5, 4.6, 3.6 | **5.3**, **5.9**, **5.4** | **5.3**, **6.1**, **5.5** |
| `aligned-asymmetric` (40 ms on the request path) | 1 × 8 | 3.6, 2.7, 2.7 | 7.5, 4.2, 7.2 | 15.8, 17.3, 17.3 | 18.0, 18.6, 18.2 | 18.0, 19.0, 18.3 | 18.0, 18.9, 18.2 |
| 40 ms on the return path, `faults: []`, seed 1, commit `1e4e276` | 1 × 32 | 43.2 | 45.1 | 22.3 | 23.1 | 26.2 | |

- The target is a p99 of 5 ms, or 50 ms with asymmetric paths. Bold cells miss it.
- On 32 cores, 11 of 12 runs meet it. In the other, the virtual CPUs waited 26 s for the host, against under 1 s. The largest part of the lag is [16 simultaneous syncs on one disk](simultaneous-firing.md).
- On separate machines, 1 of 6 runs meets it. The time servers are a round trip of about 2 ms away, for which a proposal waits. True time itself is known only to 1.8 to 3.4 ms there, and to 17 ms in one run.
- No run has a violation or a missed firing outside the checker's exemptions, and none fires a proposal before its true slot. That includes `aligned-minority-wrong`, `aligned-all-wrong`, `aligned-lost` and `aligned-flapping`, with seeds 1 to 3 on 8 cores.

`make test-chrony` runs the `dutyd` binary against Debian's chronyd 4.3 on loopback, started with `-x` so that it never sets the clock; `CHRONYD=PATH` selects another binary. With the wall clock 400 ms slow or 200 ms fast, ten proposals fired at most 1.4 to 4.0 ms after their true slot start (commit `0ab5a59`).

## One node, up to `09579e0`

Hardware: a virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk. It ran nothing else, but its host is shared.
Commit `8092457` (128 slots; 1,536 firings per run in `library-40k` and in `stream-40k`, 384 in other cases) and the unoptimized
commit `ca7908d` (32 slots, with `bench/` copied in) ran alternately, three times each. A cell lists the three runs or their range.
The baseline's runs are shorter, which favours its maxima. Times are in milliseconds.

### Results at `8092457`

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

### Later commits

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

### Throughput and fan-out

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

### A reorg and a crash at 1,000,000 validators

One `dutysim` run at `d4d1b51`, on 12 cores of a busy machine: four operators with 1,000,000 validators each, 500 queries/s, 24 slots.
[The journal](latency-under-load.md) has the scenario.

| Promise | Result |
|-|-|
| P1, P2, P4 | Held: 5.5 million firings, and exits within 72 ms. Peak RSS was 292 to 326 MiB. |
| P3 | **Failed.** No answer was wrong or stale, but one of 24,332 queries took 52 ms (p99 3.6). The restarted node refused connections and answered `unresolved` for longer than the checker allows. |
| P5 | **Failed** on the restarted node, which was ready about 7 s after the kill and missed one slot more than the checker allows. The kill cost no quorum. The reorg cost all operators one slot's attestations and aggregations, which the checker exempts. |

### The misses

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

## Between 0.1.0 and 0.2.0

The method is that of the current benchmarks, on a shared virtual machine with 32 cores. "Busy" means a load average of 22 to 45.
Bold figures missed their target.

### One node

Commit `01ef1c4`, on an idle machine, alternating with release 0.1.0 (in parentheses): `-cases '^stream-(40k|400k|1m)$' -slots 32`.
The target is no more lag, CPU or memory than in 0.1.0. At 40,000, each run has four nodes; CPU and RSS are their median.

| Validators | Lag, p50 | Lag, p99 | Floor, p50; p99 | CPU per epoch, s | Peak RSS, MiB |
|-|-|-|-|-|-|
| 40,000 | **1.29-1.33** (1.15-1.17) | 4.6-5.4 (4.0-5.2) | 0.9; 3.9-4.5 | **0.31-0.32** (0.23-0.24) | **31-32** (30) |
| 400,000 | **2.8-3.0** (2.4-2.7) | **17-26** (5.5-6.5) | 2.1-2.4; 3.9-6.7 | **0.93-0.99** (0.80-0.85) | 149-156 (130-179) |
| 1,000,000 | **5.8-5.9** (4.6-5.7) | **11-56** (14-19) | 4.3-4.6; 7.6-8.8 | 1.97-2.00 (1.68-2.03) | 349-371 (382-429) |

From 400,000 on, p99 is the slowest of 96 firings. The added CPU goes mostly to refreshing the marker, storing the duty sets and
encoding rows by key table. The largest RSS at 40,000 was 48 (38), while hedged lookups overlapped during a start.

### The whole collective

Commit `48dad23`, on an idle machine, alternating with release 0.1.0: `dutysim run bifrost --set slot_count=40`, with 200 operators.
Every run fired all 564,000 required duties without a violation. The host stalled the second run of 0.1.0.

| Figure | Result | Release 0.1.0 |
|-|-|-|
| Excess lag of attestations, p50 | 0.94, 0.99, 1.12 | 0.88, 1.56, 0.89 |
| The same, p99 | 2.4, 2.3, 2.8 | 1.9, 7.2, 2.1 |
| The same, maximum | 9, 11, 28 | 6, 59, 5 |
| Slowest query | 9, 7, 10 | 7, 48, 6 |

### Under client load

Commit `a1ee6c6`, on an idle machine: `-cases overload-400k -slots 104 -node-cpus 0,1`, and likewise for the other sizes. Each load lasts
26 slots, or 78 firings, beside one unfiltered subscriber and 500 queries per second. The targets are 50 ms for a query, and five slots to become live.

| Load | Validators | Lag, maximum | Floor | Slowest query | RSS, MiB | Last stream live, s |
|-|-|-|-|-|-|-|
| None | 40,000 | 3-4 | 3-12 | 9-14 | 28-32 | |
| | 400,000 | 8-21 | 7-14 | 10-19 | 127-136 | |
| | 1,000,000 | 16-32 | 12-17 | 13-28 | 331-332 | |
| Whole slots in a loop on 64 connections (256 at 40,000) | 40,000 | 11-18 | 7-10 | 13-28 | 49 | |
| | 400,000 | 17-33 | 12 | 13-37 | 145-148 | |
| | 1,000,000 | 23-75 | 17-18 | 18-**51** | 320-344 | |
| 300 clients request a whole slot and do not read | 40,000 | 3-18 | 2-3 | 8-11 | 51-52 | |
| | 400,000 | 10-20 | 5-7 | 8-21 | 153-167 | |
| | 1,000,000 | 15-36 | 8-13 | 11-21 | 343-371 | |
| 10,000 cluster streams connect at once, and disconnect 120 ms before a due time | 40,000 | 9-11 | 2-3 | 28-41 | 222-223 | |
| | 400,000 | 11-22 | 4-7 | 32-**72** | 320-339 | |
| | 1,000,000 | 19-24 | 9-11 | 50-**58** | 502-553 | |
| The same, starting 100 slots behind | 40,000 | 10-22 | 3-4 | 25-**83** | 237-246 | 4.1-4.8 |
| | 400,000 | 14-23 | 5-7 | 31-**89** | 373-393 | 6.3-6.7 |
| | 1,000,000 | 22-29 | 12-16 | 46-**63** | 586-618 | **11.9-13.9** |
| All at once | 40,000 | 9-20 | 7-9 | 18-48 | 284-296 | 6.7-8.1 |
| | 400,000 | 20-28 | 8-16 | 29-**65** | 414-429 | **11.9-13.9** |
| | 1,000,000 | 29-64 | 16-20 | 46-**68** | 677-704 | **21-27** |

The target of three times the idle lag is **missed** under every load at 40,000 in at least one run, and once at 400,000. The unfiltered
subscriber lost no duty. Cluster streams lost some only at 1,000,000: 533 to 3,884 events expired under all loads, and 765 in one replay.
A stream costs 20 to 25 KiB. The journal has [each change's gain](expensive-requests.md).

### Queries and reloads

Commit `a1ee6c6`, on an idle machine. At 1,000 queries per second, one costs 0.22 ms of CPU.

| Case | Target | Result | Release 0.1.0 |
|-|-|-|-|
| `sets-40k`, `sets-400k`, `sets-1m`: whole slots per second, in percent of a handler that only writes them | 80 | **70**-84, 108-118, 120-124 | 22, 21, 19 |
| `burst`: slowest query at 30,000 per second on new connections, with 32 cores | 50 | 11-20 | 17-31 |
| `reload-400k`: adding or removing one validator, as a multiple of parsing the list (490-560 ms) | 1.5 | **1.6-1.8, 1.7-2.0** | 2.3, 2.2 |
| Unresolved answers for another cluster during those reloads | 0 | 0 | 130 |

### Restart

Commit `0e53dff`, on a busy machine: `-cases first-firing`, the time from exec to a firing whose window is open, over 8 restarts. The floor
is a new process that hashes the list, reads 80 bytes per validator and syncs twice.

| Validators | Target | p50 | Maximum | Floor, p50 |
|-|-|-|-|-|
| 40,000 | 50 | 39, 41, 42 | 43, 62, 62 | 17, 18, 18 |
| 1,000,000 | 300 | 300, **316, 328** | 373, 445, 402 | 177, 173, 179 |

### Store

Commit `0e53dff`, on a busy machine, with one week of 40,000 validators:
`TMPDIR=/dev/shm go test ./internal/store -run '^$' -bench Store -cpu 2 -slots 50400`.

| Figure | Result |
|-|-|
| Size | 313 MiB; 3.8 GiB in release 0.1.0 |
| `dutyd records` for a slot; an epoch and a key; status `missed` | 8; 6; 2 |
| The same over the whole week, for a key; a cluster; proposals | 900; 1,130; 640 |

### On a busy host

`go run ./bench -busy-host -slots 16` at commits `38d1cc3` and `199380b`, on virtual machines with 2 cores and a disk of 300 MiB/s, alternating with 0.1.0.
Slots last 12 s, and a run has 48 firings, so p99 is the maximum. [The journal](busy-host.md) has each change by itself.

| Condition | Target | Result | Release 0.1.0 |
|-|-|-|-|
| Idle, lag p50; p90 | No worse | **2.35; 4.3** (medians of 12 runs of 8 slots, `b1877a4`) | 2.06; 3.3 |
| Idle, lead of 1 s, lag p50; p99 | | 0.93-1.2; 2.5-3.8 (a bare sleep: p50 0.23-0.27) | |
| Steady disk neighbor, lead of 1 s, p99 | 3 × idle | 3.4, 1.7, 5.4 | 168, 147, 219 |
| Saturated disk, lead of 2 s, p90 | 3 × idle | 1.6, 1.5, 1.6 | 746, 774, 818 |
| Saturated disk and page cache pressure, no lead, p90 / floor, 8 runs | 1.1 | 0.90-1.09 | 0.95-1.18 |
| The same, slowest query, with the memory lock and the CPU weight | 50 | 9.7-35 | 33-139 |
| CPU bursts, with the CPU weight, p90 | 3 × idle | 7.8, 6.6, 4.5 | 20, 18, 21 |
| Stops at a random time that cost one batch, lead of 1 s; 2 s | | 21%; 43% | |

### With a time daemon

Proposal lag from the true slot start with `--time-sources kernel`, at commit `a773762`: one host per cell for 25 minutes, its server 20 ms away.
None was early. The target is a p99 within 5 ms of the margin plus the clock's error. [The journal](time-sources.md) has the method.

| Daemon | Default poll, p50 / p99 | In 0.1.0 | Longest poll | In 0.1.0 | p99 over margin and error: default, longest |
|-|-|-|-|-|-|
| chrony | 18 / 28 | 35 / 79 | 23 / 32 | 195 / 503 | **5.2**, **10.4** |
| NTPsec | 19 / 23 | 100 / 279 | 216 / 229 (its own root distance was 198) | 505 / 511 | **5.8**, **7.2** |
| systemd-timesyncd | 17 / 33 | 291 / 515 | 15 / 24 | 363 / 506 | 4.3, 4.4 |

### Restarts on separate machines

Duties without a quorum, of 84,600, with one site of four dead. [The journal](restarts-on-machines.md) has the method, the commits, and the
queries over 50 ms that half of the runs of each version had.

| Fault | 2 s slots | In 0.1.0 | 12 s slots | In 0.1.0 |
|-|-|-|-|-|
| Power loss of a site | 3,525-6,418 | 21,026-23,918 | 1,586-1,762 | 21,491-22,170 |
| Restart with the upstreams cut off | 0-1,017 | 26,541-31,162 | 0 | 9,016-9,165 |
| Rolling upgrade from 0.1.0, or its rolling restart | 3,624-4,856 | 4,436-6,146 | 0 | 0 |

### Avoidable loss

Commit `b65af0b`, on a busy machine: `dutysim run SCENARIO --seed N`, with seeds 1 to 3. The target is no [avoidable loss](../docs/checker.md#required-firings)
and no violation, and each run met it. Release 0.1.0 ran without three fault kinds of `chaos`.

| Scenario | Required firings | Avoidable loss | In 0.1.0 | Duties without a quorum although three processes ran | In 0.1.0 |
|-|-|-|-|-|-|
| `demo` | 158,293-166,326 | 0 | 468-1,108 | 6,291-6,350 | 0 |
| `fallback` | 66,682-66,909 | 0 | 4,237-4,458 | 1,246-1,352 | 4,774-5,184 |
| `restarts` | 70,760-70,761 | 0 | 21,910-23,060 | 0 | 5,225 |
| `chaos` | 123,979-135,851 | 0 | 2,424-7,347 | 16,835-26,894 | 4,985-9,310 |

The fifth column is worse than in 0.1.0 where a reorg reverts a justified epoch, because [the epoch lock](../docs/guarantees.md#p5-three-of-four-fire-inside-the-slot)
then bars the moved attestations. `demo` had such a reorg at that commit, and `chaos` draws them.

### Seeds

Seeds 1 to 1,000 of the [deterministic simulation](../docs/testing.md#deterministic-simulation), 200 slots each, with far more faults than a real chain has.
The target is no avoidable loss. [Some of the vote's limits](../docs/beacon-nodes.md#several-beacon-nodes) count as that.

| Code | Required firings | Avoidable loss | Of it under a wrong root | Failing seeds |
|-|-|-|-|-|
| `01ef1c4` | 3,875,456 | **2,306** | 37 | **18** |
| The state machine of 0.1.0, under a laxer checker | 3,853,911 | 167,862 | 11,125 | 722 |

Seven of the 18 seeds fire duties of a wrong set, and none fires a duty twice.

### Load on the upstreams

In virtual time: `go test ./internal/sim/deterministic -run 'FleetSweep|PerSteadyEpoch' -v -fleet-sweep`. At `136cf3a`, a process sends
15, 23 or 38 requests per steady epoch of 12 s slots to one, two or three upstreams; release 0.1.0 sent 42, 76 or 116.

In the table, at `95417da`, 256 processes share two upstreams. At 100%, each serves 1.6 requests per second and process that prefers it. Cells are
the p99, in seconds, until a process answers for the current epoch; the median of three seeds. The target is the time of 0.1.0, plus 20% in the third row.

| Capacity | Latency | Start | In 0.1.0 | Reorg | In 0.1.0 |
|-|-|-|-|-|-|
| 50% | p99 3 s | 20.7 | 20.7 | 5.8 | 6.0 |
| 80% | p99 3 s | **13.4** | 12.6 | **3.95** | 3.8 |
| 100% | p99 3 s | 10.95 | 10.6 | 3.35 | 2.95 |
| Unlimited | p99 3 s | 1.6 | 1.75 | 0.6 | 0.85 |
| 100% | 100 ms | 10.25 | 10.95 | **2.8** | 2.75 |
| 100% | 900 ms | 12.5 | 16.25 | 3.95 | 6.5 |
| 100% | 3 s | 25.55 | 29.0 | **12.1** | 11.05 |

### Random faults on real processes

These runs on real processes with 8 cores are of earlier commits. The target for [avoidable loss](../docs/checker.md#required-firings) is 0.

| Run | Commit | Required firings | Avoidable loss | Runs that fail |
|-|-|-|-|-|
| `chaos`, 20 seeds | `7d1eea2` | 3.7 million | 0 | **2**: queries of up to 58 ms |
| `soak`, two runs of an hour | `ce0d258`, `42d42d2` | 34 million | 0 | **2**: three early commits, and queries of up to 78 ms |
