# The cost of a steady slot

## Problem

After the rewrite, a node cost more than release 0.1.0: 0.32 against 0.23 s of CPU per epoch at 40,000 validators, a median lag of 1.3
against 1.15 ms, a slowest firing of 17 to 26 against 6 ms at 400,000, and a peak RSS of 48 against 38 MiB.

## Profile

`perf record -g -F 10000` of `stream-40k`, with the samples grouped into bursts. A process that has slept runs on cold caches, so a wake-up
that did nothing cost 0.7 to 0.9 ms under `perf`, and a firing 2.3 ms. The count of wake-ups matters more than any function.

| Per 2 s slot | 0.1.0 | Before | After |
|-|-|-|-|
| Firings | 3 | 3 | 3 |
| Head event | 1 | 1, with a file write | 1 |
| Slot end, preparation, maintenance | 3 | 3 | 1 |
| Marker refresh | 0 | 2 | 0 |
| System calls | 290 | 400 | 300 before the last two wake-ups went |
| Context switches | 143 | 144 | 92, likewise |

## Method

Six builds ran side by side, two nodes each, on each of three virtual machines with 4 cores, for two or three runs of 32 slots. Their
phases were drawn at random. A figure is the mean over those machines and runs. Rounds differ in speed, so compare only within a row.
Twelve simultaneous starts slow the upstreams, so most lookups were hedged: that is the worst case for memory.

## CPU

| Change | s per epoch at 40,000, before → after | Decision |
|-|-|-|
| Commits and other steps refresh the marker, with a timer only at an age of one slot | 0.518 → 0.465 | Kept |
| Save the state for a new head only when its epoch changes. The clock check reads nothing else, and the manifest loses its unsynced write. | 0.465 → 0.445 | Kept |
| Pack columns from slices, a word at a time, and build a batch in short loops | 0.421 → 0.419 | Kept: with the next three, 1.30 → 1.20 at 400,000 |
| No maps, file names or page copies in a commit | 0.419 → 0.417 | Kept for its lag |
| Wait on the timer's channel instead of `AfterFunc`, which also removes a goroutine | 0.417 → 0.411 | Kept |
| Do not rearm for an unchanged expiry ([rejected earlier](firing-path.md), for lag) | 0.411 → 0.400 | Kept |
| Prepare a slot's batches when the previous slot closes. At 12 s slots the two already coincided. | 0.373 → 0.350 | Kept |
| Maintain the store right after the slot's last firing, unless that causes a commit | 0.377 → 0.351 | Kept |
| `GOGC=100` | 0.445 → 0.418 | Rejected: the highest RSS rose from 63 to 69 MiB |
| `GOMAXPROCS=1` | 0.350 → 0.277 | Rejected: a decode or a query would delay a firing. It shows that a fifth of the CPU wakes a second thread. |
| A timer slack of 4 ms on the monitor thread | 0.350 → 0.340 | Rejected: that thread also preempts, so the gain is not worth a later preemption |

The key table's search in `EncodeRows` remains, at 2% of the CPU at 40,000 and 5% at 400,000. Rows could skip it if they named the list that
they came from. That was not built: it needs a second path through three packages, and the name would keep a replaced list in memory.

The first version of the marker's change kept the later of a commit's and a refresh's time. A commit that stalls writes its own, older
time last, so the marker was three slots old while the scheduler took it for fresh. `TestMarkerIsNeverOverASlotOld` has that case.

## Memory

Each attempt of a lookup held its IDs (2.3 MB), their JSON (4.2 MB) and its own columns (3.3 MB), and `GOGC=50` adds half.

| Change | Higher peak of two nodes, MiB | 0.1.0 in that round |
|-|-|-|
| Before | 63 | 53 |
| Encode the body while it is sent | 50 | 52 |
| Free the IDs when the response starts | 41 | 52 |

## Lag

**The slowest firings at 400,000 were the benchmark's.** The guesses were a stored set's sync or a collection beside a commit. Split by
stage, each of them had a normal sync, and 14 to 22 ms between the publication and the receipt of the small event that follows the
3 MB one. Release 0.1.0 had them too on these machines (13 to 23 ms in four of four runs). The subscriber cloned each event between two reads,
because the benchmark never returned its buffers, and page faults on fresh memory are slow in a virtual machine. It now reuses them.

**The median is still 0.15 ms higher**, of 1.6 ms on these machines. A trace of the system calls showed an equal sync (784 and 790 µs). The rest
is cold code: the two steps run the vote, the schedule and the dispatcher, and a commit now encodes the previous firing's outcomes.

| Change | Gain |
|-|-|
| No maps, file names or page copies in a commit | 0.035 ms |
| Wake the subscribers after the background queue, so that they run before it | 0.03 ms |
| No status and no reporter in the step that publishes | None measurable. It restores the rule of 0.1.0. |

Wrong guess: that the reporter, which was woken last, delayed the subscribers.

Three more variants of the final code ran on a slow and a fast machine, three runs each. A third machine was too noisy to count.

| Variant | Lag p50, slow | Fast | CPU per epoch, slow | Fast |
|-|-|-|-|-|
| 0.1.0 | 1.46, 1.32, 1.29 | 0.52, 0.46, 0.51 | 0.33, 0.31, 0.30 | 0.12, 0.12, 0.11 |
| **Shipped** | 1.63, 1.49, 1.45 | 0.63, 0.58, 0.59 | 0.32, 0.30, 0.29 | 0.12, 0.11, 0.12 |
| Read the raw clocks without entering the runtime's system call state | 1.62, 1.46, 1.43 | 0.60, 0.54, 0.61 | 0.34, 0.29, 0.29 | 0.13, 0.11, 0.12 |
| Yield to the writer after submitting a commit | 1.59, 1.40, 1.42 | 0.62, 0.57, 0.57 | 0.34, 0.29, 0.30 | 0.13, 0.12, 0.12 |
| `Timer.Reset` subtracts 0.4 ms from each delay over 5 ms, so an idle step warms the caches | 1.35, 1.27, 1.24 | 0.54, 0.47, 0.52 | 0.34, 0.32, 0.31 | 0.14, 0.13, 0.14 |

The last one confirms the cause, and closes the gap in lag. It costs 7 to 17% more CPU, which is then above 0.1.0, and it doubles the timer wake-ups
of a process of four validators, which rarely fires. So it trades one target for the other, and was left out. The way to meet both may be to
wake early only before a firing, which needs the state machine to say which deadline is one. That was not built.

## Machinery that had to pay for itself

| Mechanism | Measurement | Decision |
|-|-|-|
| A third JSON library | [The upstream client](upstream-client.md) | Gone |
| The parser for compact rows | 40,000 attester rows: 12, 16, 12 ms and 0.7 MB with it; 39, 32, 57 ms and 5.5 MB without | Kept |
| The monitor thread's timer slack | 0.445 s per epoch with it, 0.512 without, and higher in six of six runs | Kept |
| The detection of `synctest` | [The clock check](clock-check.md) | Gone |
