# The firing path and the idle cost

## Problem

With the segment log and the precise timer, the first `make bench` on a quiet machine had a library lag of 0.97 ms at p50 against a sync
of 0.52 ms (target: 0.78). A node used about 0.45 s of CPU per epoch at 40,000 validators (target: 0.25), and 0.23 s at 4 validators. So
half of the cost was waking up, and not work on duties.

An execution trace of one attestation, on a loaded machine and slowed by the tracer:

| Step | µs |
|-|-|
| The timer's goroutine wakes the actor | 54 |
| The actor's step, including a preemption | 70 |
| Rearming the timer, before the writer runs | 70 |
| Building and writing the frame | 106 |
| `fdatasync` | 1,405 |
| Writing the marker, and waking the actor | 99 |
| The step that publishes | 60 |
| Until the subscriber runs on a second thread | 58 |

No step dominates. In `perf`, about a fifth of the CPU time was the runtime's monitor thread, which polls every 20 µs plus the timer
slack for as long as any goroutine runs or syncs.

## Options, each by itself

The variants ran side by side, three runs of 32 slots, on a 32-core AMD EPYC virtual machine whose host was busy. CPU is the median of
four daemons, and lag is from two library nodes.

| Variant | CPU per epoch, s | Library lag p50, ms | Highest RSS, MiB | Decision |
|-|-|-|-|-|
| Unchanged | 0.46, 0.52, 0.44 | 1.29, 1.70, 1.31 | 33, 43, 42 | |
| Prepare a slot's batches in one wake-up instead of three | 0.41, 0.46, 0.39 | | 45, 46, 40 | Kept: 11% |
| A timer slack of 1 ms on every thread | 0.38, 0.41, 0.36 | | 42, 43, 44 | Kept in the daemon: 19% |
| `GOGC=50` | 0.43, 0.52, 0.48 | | 32, 38, 39 | Kept in the daemon |
| Yield to the writer and the subscriber right after waking them | 0.42, 0.50, 0.42 | 1.26, 1.60, 1.22 | 42, 40, 43 | Rejected: p99 was worse in all three runs |
| Do not rearm a timer whose deadline is unchanged | 0.44, 0.46, 0.41 | 1.40, 1.97, 1.36 | 45, 44, 46 | Rejected: more state, and no lower lag |

Two more comparisons, three runs of 14 slots on the shared development machine:

- **Waking 0.4 ms early** to warm the caches, then sleeping again. Unlike a spin it works in virtual time. Lag fell from 1.26, 1.26 and
  2.24 ms to 1.21, 1.19 and 1.93, and CPU rose from 0.34, 0.34 and 0.50 s to 0.39, 0.41 and 0.53. Rejected: it does not reach the lag
  target and loses the CPU target.
- **The timer slack under 20,000 queries/s.** CPU per epoch fell from 111, 108 and 108 s to 83, 80 and 96. The worst of 42 firings was
  9.5, 6.1 and 24 ms with it, and 10, 4.2 and 11 without. That may be a real cost, since the monitor takes a processor back from a blocked
  sync later. It stayed, and the final p99 under load is within its target. HTTP throughput is a few points lower than at the baseline;
  [later runs](latency-under-load.md) measured the slack and `GOGC=50` separately.

The rejected variants were a few lines each and are not in `experiments/`.

## Wrong guesses

- That the order of goroutine hand-offs explained the gap to the floor. It is worth less than 0.1 ms.
- That rearming the timer, 70 µs in the trace, was worth avoiding. The rearm before the sync is the one whose deadline changes.
- That `VmHWM` is a peak. One run read 43 MiB halfway and 40 MiB at the end, so the benchmark polls it.
- That 10,000 streams connect within three slots. The first runs failed their check with `expired` events in the first measured slots.

[The earlier benchmarks](earlier-benchmarks.md) have the final figures and the remaining misses.
