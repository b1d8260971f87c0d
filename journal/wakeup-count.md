# The wake-ups between a due time and its subscriber

## Problem

On separate machines, `bifrost` missed its excess lag p99 of 5 ms in three of five runs, and [the tail followed steal time](host-delay.md).
A halted virtual CPU waits for its host at each wake-up. So the plan was to count a firing's serial wake-ups and remove those that can go.

## The count

`perf record -a` of the scheduler, system call and block tracepoints showed this chain on a 4-core Firecracker guest:

| Stage | Serial wake-ups | Note |
|-|-|-|
| Timer | 1 | |
| Poller, actor, writer | 0 | They already run on one thread. The runtime wakes two more threads, for about 20 µs each, but does not wait for them. |
| Write and sync | 3 requests × up to 3 | Data, the inode's block, a flush. Each wakes the host's disk thread, the CPU that takes the interrupt, and the writer's CPU. |
| Writer, actor, stream | 0 or 1 | The stream runs on whichever of two threads is free first |
| Subscriber | 1 | The simulator takes its timestamp on the thread that `epoll_wait` woke, as a real subscriber would |

The inode's block is written because this ext4 has no journal. On a loop device, 200 overwrites with `fdatasync` took 3.0 requests each
without a journal and 2.0 with one. The virtual disk has no FUA, so no flag makes a durable write one request.

## Variants in the daemon

A temporary build of `4c64ae5` took a timestamp at each stage. Each operator switched each variant on or off at random once a slot (Reno: every
12 slots), during two `bifrost` runs of 160 slots on 16 × 4 cores. A run has 62,684 firings. In the second run, those above 3 ms spent
60% of their lag in the sync, 17% in the timer, 13% in the socket and 10% in the daemon's own steps, the write included.

Cells are the time from due to receipt in ms, with the variant off → on. Contended machines had over 4% of their firings above 5 ms: one of 12
in the first run, and two in the second.

| Variant | Run | Other machines, p50 | p99 | Contended machines, p99 |
|-|-|-|-|-|
| Two requests: `sync_file_range`, then `fdatasync` of an unmodified file | 1 | 1.32 → 1.19 | 4.49 → 4.00 | 33 → 29 |
| Wake 1 ms early and busy-wait | 1 | 1.33 → 1.18 | 4.39 → 4.07 | 29 → 30 |
| Reno instead of BBR, so no pacing timer | 1 | 1.25 → 1.26 | 4.29 → 4.24 | 30 → 29 |
| A scheduler slice of 0.1 ms, so that a woken thread preempts others | 1 | 1.25 → 1.26 | 4.28 → 4.25 | 31 → 29 |
| Wake 0.3 ms early and busy-wait | 2 | 1.29 → 1.16 | 4.41 → 4.36 | 25 → 24 |
| `GOMAXPROCS=1`, so that no second thread is woken | 2 | 1.24 → 1.21 | 4.39 → 4.39 | 24 → 25 |
| Yield after the timer, so that the runtime's monitor does not preempt a seemingly old time slice | 2 | 1.24 → 1.22 | 4.44 → 4.30 | 25 → 25 |
| The actor yields its thread to the writer | 2 | 1.24 → 1.22 | 4.33 → 4.41 | 25 → 24 |
| The actor yields its thread to the stream, ahead of the outcome's write | 2 | 1.24 → 1.22 | 4.38 → 4.39 | 24 → 25 |

Differences of 0.15 ms in p99 are noise. With `GOMAXPROCS=1` or the yield to the writer, a proposal also waited for its slot event's
broadcast: the p90 from sync to actor rose from 0.1 to 0.9 ms.

The runs' own excess lag p99 was 16 to 22 ms per duty type, with no violation. One machine had 27 to 28% steal time in both, and ran the third largest
operator. On it, a bare sleep and sync had a p99 of 22 and 27 ms.

## The sync by itself

`cd experiments && go run ./syncwait` sleeps, writes 64 KiB and syncs, with the methods in random order. It ran on the same 16 machines while
they were idle, with 1,000 samples per method. Times are the median over the machines, in ms.

| Method | Requests | p50 | p90 | p99 | Machines with a lower p99 than `fdatasync` |
|-|-|-|-|-|-|
| **`fdatasync`** | 3 | 0.93 | 1.34 | 2.77 | |
| `O_DSYNC` | | 0.92 | 1.40 | 3.03 | 6 |
| `O_DIRECT` and `O_DSYNC` | | 0.87 | 1.29 | 2.87 | 8 |
| `fdatasync` on the CPU that takes the interrupt | 3 | 0.96 | 1.40 | 3.01 | 3 |
| `fdatasync` after a busy-wait of 0.3 ms | 3 | 0.84 | 1.27 | 2.79 | 9 |
| The same, 2 ms | 3 | 0.77 | 1.15 | 2.54 | 10 |
| `sync_file_range` and a flush | 2 | 0.85 | 1.27 | 2.55 | 11 |
| `O_DIRECT` alone, which is not durable | 1 | 0.61 | 0.85 | 1.79 | 16 |

## Decision

Nothing changed. Two variants lowered the p99, and neither by enough to meet the target on a contended machine.

- **Two requests** gain 11%, but only on ext4 without a journal: with one, `fdatasync` already makes two. On a file system that copies on write or
  journals data, the same calls lose acknowledged records. P2 should not depend on detecting the file system.
- **A busy-wait of 1 ms** gains 7%. Three per slot cost up to 0.1 s of CPU per epoch, a quarter of a 40,000-validator node's use, and tests in virtual time
  would need a second timer.

The writer waiting for the due time itself was not built: the trace shows no wake-up between the actor and the writer to remove.

## Wrong guesses

- That goroutine hand-offs were serial wake-ups, and that the simulator added some.
- That an early wake-up hides the host's delay. On the contended machine the timer's p99 fell only from 11.6 to 10.2 ms, by about the length of the busy-wait.
- The first analysis had the busy-wait raising the p99. It had discarded the firings whose timer lag was exactly 0 as incomplete.

## Noticed

On several machines, a daemon's clock offset follows its shard's every 2 s, and only in steps of 0.2 ms or more. That adds an error of either
sign to excess lag: the socket stage's median ranged from 0.04 to 0.31 ms between quiet machines.

## Final runs

[The benchmarks](earlier-benchmarks.md#whole-collective) have all ten runs of `a415d9c`. Their number and the rule for replacing machines were fixed beforehand.
Replacing set D's worst machine did little: in the next run another one had 8.9% steal time, against 0.2 to 2.1% before. Fewer runs met the
targets than with `09579e0`, at about the same medians on separate machines.

That suggested a regression. So `0303b37` and `1ce8b34` ran `bifrost` alternately on one
32-core machine, with seed 1 and no violation. Cells are the worst duty type's p99 in ms, with the steal time in seconds.

| Commit | Run 1 | Run 2 | Run 3 |
|-|-|-|-|
| `0303b37` | 2.3 (2) | 4.6 (16) | 3.5 (29) |
| `1ce8b34` | 3.8 (13) | 2.5 (5) | 4.1 (22) |

The commits do not differ beyond that spread. Both met 3 ms only in the run with little steal.
