# A busy host

## Problem

The commit lead, the memory lock and the CPU weight had been tested only in virtual time, or not at all.

## Method

`go run ./bench -busy-host -slots 16`: 40,000 validators, 12 s slots, 48 firings and 2,000 queries per run, so a lag's p99 is its maximum.
The hosts are AMD EPYC virtual machines with 2 cores, 8 GiB, ext4 and a disk limited to 300 MiB/s, whose speeds differ. Each host of a
case ran every variant, in another order. A cell lists the hosts, or their range, in milliseconds. The floor is a bare sleep, sync and send,
half a slot later. The code is that of `38d1cc3`, and of `199380b` under page cache pressure. The weight is cgroup v1's equivalent of
`CPUWeight=1000` against a neighbor's default, and covers the subscriber too. No firing was missed or early.

## Disk and processors, each change by itself

| Load | Variant | Lag p50 | p90 | Maximum | Floor p90 |
|-|-|-|-|-|-|
| Idle | 0.1.0 | 2.6, 2.0, 2.3 | 4.1, 2.6, 3.8 | 5.3, 3.0, 4.9 | 3.2, 3.4, 2.1 |
| | No lead | 2.3, 2.3, 2.6 | 4.2, 3.8, 4.6 | 5.4, 4.3, 5.5 | 2.0, 1.8, 2.3 |
| | Lead of 1 s | 0.93, 1.0, 1.2 | 1.3, 1.4, 1.7 | 2.5, 3.8, 3.4 | 3.1, 3.1, 3.8 |
| 64 MiB synced every 4 s on average | 0.1.0 | 1.8, 2.0, 1.9 | 21, 4.7, 28 | 168, 147, 219 | 2.3, 3.3, 2.8 |
| | No lead | 1.7, 2.4, 2.1 | 4.5, 34, 4.0 | 145, 208, 172 | 2.8, 3.7, 29 |
| | Lead of 1 s | 1.0, 1.1, 1.1 | 1.4, 1.4, 1.7 | 3.4, 1.7, 5.4 | 3.6, 3.6, 7.0 |
| Four writers without a pause | 0.1.0 | 394, 445, 695 | 746, 774, 818 | 796, 818, 854 | 756, 790, 827 |
| | No lead | 298, 402, 554 | 736, 750, 783 | 836, 834, 828 | 752, 781, 799 |
| | Lead of 2 s | 0.89, 0.87, 0.86 | 1.6, 1.5, 1.6 | 5.0, 3.2, 3.5 | 804, 750, 746 |
| 16 busy threads at the due times | 0.1.0 | 14, 8.3, 12 | 20, 18, 21 | 33, 26, 33 | 28, 27, 23 |
| | No weight | 17, 11, 16 | 32, 22, 28 | 52, 26, 44 | 32, 28, 27 |
| | Weight | 3.9, 2.6, 3.0 | 7.8, 6.6, 4.5 | 9.4, 7.9, 4.9 | 4.5, 6.3, 4.6 |

With the lead, what remains beside a bare sleep (p50 0.23 to 0.27) is the wake-up, the publication and the send.

Without it the idle host is slower than with 0.1.0. Twelve more runs of each, of 8 slots at `b1877a4`, had a median p50 of 2.35 (1.6 to 2.9)
against 2.06 (1.5 to 3.3), and a median p90 of 4.3 against 3.3, with equal floors. Most of the p90's difference is inside the commit; its cause was
not found. Under CPU bursts without the weight it is slower too.

## Page cache pressure

The first neighbor only read a sparse file of twice the memory. It was too weak: an unlocked daemon had 0 to 10 major faults. Now it also
takes all memory but 256 MiB. Even so, 0.1.0's slowest query is 139 ms, not the 1.3 s that had been seen on other hosts.

| Load | Variant | Major faults | Slowest query | Lag p90 / floor p90 |
|-|-|-|-|-|
| Alone, 4 hosts | 0.1.0 | 20-120 | 18-101 | 0.94-2.7 |
| | Unlocked | 16-41 | 12-24 | 1.0-1.8 |
| | Locked | 0-2 | 15-21 | 0.73-1.3 |
| | Locked, with the weight | 1-3 | 8.6-14 | 0.94-1.2 |
| With four writers, 8 hosts | 0.1.0 | 20-511 | 33-139 | 0.95-1.18 |
| | Unlocked | 12-211 | 31-67 | 0.97-1.20 |
| | Locked | 1-3 | 23-48 | 0.95-1.01 |
| | Locked, with the weight | 1-5 | 9.7-35 | 0.90-1.09 |

A trial of 6 slots, locked and without the weight, had a query of 54 ms. `MCL_ONFAULT` leaves a fault for code that runs for the first time.

These hosts have a hard memlock limit of 8 MiB and grant `CAP_IPC_LOCK`, under which the limit does not apply. dutyd did not lock there, nor
would it in Kubernetes, which can grant only the capability. It now lowers a finite limit to 0 and calls `mlockall`, which then succeeds
exactly when no later mapping can be refused. The lock was measured that way, never under an unlimited limit.

## Repeated at `ce0d258`

Nine hosts of the same kind, three per row, in alternating order. The rows with page cache pressure or CPU bursts have the memory lock and the
weight. No firing was missed. The idle median is still slower than with 0.1.0, on seven hosts of nine, and two of three ratios to the floor miss
their target. A ratio compares the p90 of 48 syncs with that of 48 others.

| Condition | Target | `ce0d258` | Release 0.1.0 |
|-|-|-|-|
| Idle, lag p50; p90, medians of 9 hosts | No worse | **2.05; 3.2** (p50 1.6-2.4) | 1.62; 2.9 (p50 1.5-2.4) |
| Idle, lead of 1 s, lag p50; p99 | | 0.90, 0.85, 0.74; 1.7, 1.2, 1.3 (a bare sleep: p50 0.15-0.23) | |
| Steady disk neighbor, lead of 1 s, p99 | 3 × idle | 1.2, 1.0, 2.7 | 175, 12, 201 |
| Saturated disk, lead of 2 s, p90 | 3 × idle | 1.5, 1.1, 1.3 | 715, 683, 727 |
| Saturated disk and page cache pressure, no lead, p90 / floor | 1.1 | **1.21**, **1.11**, 0.91 | 1.02, 0.85, 1.01 |
| The same, p90 | | 565, 430, 336 | 615, 393, 553 |
| The same, slowest query | 50 | 8.0, 8.2, 12 | 86, 53, 53 |
| Page cache pressure alone, slowest query | 50 | 17, 7.4, 15 | 18, 43, 26 |
| CPU bursts, p90 | 3 × idle | 4.6, 5.5, 7.0 | 22, 20, 22 |

## What the lead costs

`dutysim run` with 8 operators, 26 slots of 12 s and 366,600 firings, one run each. A stop lasts 50 ms, at a random time. No run has a violation.

| Fault | Lead 0 | 1 s | 2 s |
|-|-|-|-|
| SIGKILLs that cost a batch, of 147 | 0 | 28 (19,115 firings) | 61 (45,622) |
| SIGTERMs that cost a batch, of 139 | 0 | 31 (20,300) | 62 (39,808) |
| Firings lost to 12 reorgs that change every duty | 46,680 | 48,501 | 50,696 |

So each second of lead gives a stop about one chance in five of costing one batch. With 2 s, stops of two operators met in one batch, and 4,013 and
2,400 duties lost their quorum: restart the operators of a cluster in different slots.
