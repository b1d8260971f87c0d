# The collective at scale, after the rewrite

## Problem

The firing path, the store and the request controller have changed since release 0.1.0 (`d34e4db`). Does `ce0d258` still hold at scale?
Absolute lag on shared hosts [follows their steal time](host-delay.md), so the target is a ratio: excess lag p99 at most twice the *floor*,
which is the p99 of a bare sleep and sync in the same run.

## Method

- `dutysim` of `ce0d258` ran and checked every run, with seed 1; `--dutyd` selected the binary. `bifrost` had `--set slot_count=40`,
  in three rounds of `ca7908d`, 0.1.0 and `ce0d258`. The larger scenarios ran once, unchanged. Every run with a floor is listed.
- Operators ran on 12, 40 or 160 virtual machines beside their subscribers, and upstreams on 4, 12 or 32 others, with no added network delay.
  Stores were on the virtual disk. The single machine ran nothing else.
- `experiments/hostdelay` ran on each machine's disk during the checked slots. It reports one p99 per machine, so there are two readings of
  the floor: the median operator machine's, and in parentheses the worst one's. The verdict uses the median, which is the stricter one.

## Results

Lag is that of attestations, in milliseconds. No run had avoidable loss, of 564,000, 6,662,400 and 776,712 required firings.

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

**The ratio is missed in every run, by every version.** Against the worst machine's floor, attestations meet it in every run on separate machines.

| p99 by duty type, `ce0d258` | Proposal | Attestation | Aggregation | Sync message | Sync contribution |
|-|-|-|-|-|-|
| One machine | 2.0, 3.2, 3.4 | 2.5, 2.6, 2.2 | 1.9, 2.6, 2.6 | 2.6, 2.6, 2.3 | 2.0, 2.6, 2.7 |
| 16 machines | 6.3, 3.5, 4.0 | 15, 2.6, 3.6 | 15, 2.7, 3.1 | 16, 2.9, 4.0 | 15, 2.8, 3.2 |
| `bifrost-10x` | 2.6 | 3.3 | 4.7 | 3.5 | 4.8 |
| `per-seat` | 5.0 | 5.0 | 4.7 | 5.0 | 4.5 |

| Per validator, `bifrost` | `ce0d258` | 0.1.0 | `ca7908d` | `bifrost-10x` |
|-|-|-|-|-|
| CPU per epoch on one machine, µs | 531-551 | 567-594 | 670-707 | |
| The same on separate machines | 750-833 | 862-953 | 1,014-1,100 | 576 |
| Peak RSS, KiB | 21.5-22.4 | 19.8-21.0 | 22.7-23.5 | 22.5 |

- On the idle machine the median lag, 1.0, is already above the floor's p99. The floor writes one block at real-time priority; it neither encodes
  nor delivers an event, and a quorum waits for the third of four operators.
- There `ce0d258` has a longer tail than 0.1.0 in each round: p99 2.2 to 2.6 against 1.9 to 2.0, and a maximum of 12 to 14 against 4 to 9.
  The guess was one recurring slot, such as an epoch's first. The late events of the three runs on separate machines, and of an additional
  run on a busy machine, are in unrelated slots. The cause is not established.
- On separate machines, p99 tracks the worst machine's floor. The highest steal time of an operator machine was 15%, 38% and 23% in the first round, and 3 to 16% later.
  So the lower p99 of `ce0d258` there is no evidence of a gain over 0.1.0.
- The violation of `ca7908d` is a query of 59 ms. That machine's bare sync stalled for 20 to 49 ms five times in the surrounding three seconds.
  The queries of 52 and 99 ms are no violations, because the checker subtracts the simulator's own stalls.

## One process per seat

40,000 processes, 250 per machine, used 17 MiB each. The comparison is [the run of `561ab00`](earlier-benchmarks.md), before 0.1.0 and on other machines.
Times come from the logs of all processes. The targets are those of that run.

| Figure | Target | `ce0d258` | `561ab00` |
|-|-|-|-|
| Start until ready, p50 / last, s | 13.1 | 9.2 / **13.9** (p99.9 12.4) | 8.6 / 12.5 |
| Reorg until the next epoch's attesters are refetched, p50 / p99 / last, s | 3.75 | 2.3 / 3.6 / **5.8** | 2.4 / 3.0 / 3.3 |
| Requests per process: start, reorg | | 39, 12 | 39, 9 |
| Busiest second before the reorg, as a multiple of the mean | 3 | **9.2** | 1.9 |
| Duties without a quorum, all exempt, of 204,421 | | 5,599 | 485 |
| Violations | 0 | **2** | 0 |

- **The violations** are two of 239,743 queries, of 85 and 117 ms, on two machines. Both were sent 30 to 32 ms after the reorg. No host stall explains
  them: the real-time timer of those machines was never later than 1.4 and 7 ms. Across all machines, the queries' p90 was 1.1 ms before the reorg, 24 ms in
  its first 50 ms, 17 ms in the next 50 and then 2.4 ms. That fits 250 processes that start to refetch at once on 8 cores, but run-queue delay was not measured.
  Three more queries, of 53 to 88 ms, passed because the simulator was stalled too; two were at the reorg and one at an epoch's start.
- **Requests burst at an epoch's start.** The mean is 8,549 per second, but the first seconds of the two checked epochs had 53,909 and 78,901, against a
  capacity of 64,000. About 6,000 were rejected each time. No duty was missed for it.
- **The scenario's reorg reverts a justified epoch**, since it has no `unjustified` fault. So [the epoch lock](epoch-lock.md) bars the moved attestations: the stores
  list 21,282 firings as `epoch_locked`. The checker exempts 3,033 duties for the lock and 2,566 for the refetch. Of the 5,000 aggregation firings of
  each of the next two slots, 1,776 and 48 were missed.
- The launch precedes the checked slots. In its first 3 s, 2,418 queries took over 50 ms, the slowest of the warmup 2.1 s, and two processes logged a write that stalled for 1 s.
