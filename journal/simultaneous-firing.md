# The tail of the quorum lag

## Problem

With time sources, only 4 of 12 runs had a p99 of at most 5 ms for every duty type. `bifrost` on one machine had an excess lag p99 of
2.9 to 3.7 ms, against a target of 3. Both medians were under 2.5 ms. In a run of 16 to 64 slots, a p99 is close to the worst slot.

## Stages

A temporary build wrote a timestamp and the garbage collector's phase to shared memory at each stage. Cells are p50 / p99 in µs for one
operator's attestations, weighted by duties, on 32 AMD EPYC cores. "Steal" is the time that the virtual CPUs waited for the host.

| Stage | `aligned`, steal 0.3 s | `aligned`, steal 12 s | `bifrost`, steal 6 s | `bifrost`, steal 137 s |
|-|-|-|-|-|
| Clock estimate | 0 / 56 | −11 / 116 | | |
| Timer | 167 / 567 | 237 / 1,042 | 102 / 429 | 116 / 1,335 |
| Actor's step | 37 / 233 | 33 / 173 | 29 / 191 | 30 / 214 |
| To the writer | 14 / 148 | 12 / 120 | 17 / 112 | 19 / 111 |
| Write | 59 / 239 | 55 / 603 | 55 / 239 | 62 / 510 |
| **`fdatasync`** | **1,341 / 2,481** | **1,569 / 5,376** | **430 / 1,048** | **569 / 4,772** |
| Marker | 18 / 457 | 17 / 687 | 18 / 199 | 20 / 251 |
| To the publishing step's end | 61 / 521 | 54 / 1,143 | 47 / 314 | 43 / 379 |
| To the stream's goroutine | 96 / 386 | 87 / 728 | 96 / 444 | 101 / 614 |
| Socket and subscriber | 381 / 1,059 | 262 / 1,393 | 132 / 775 | 162 / 1,912 |
| Total | 2,407 / 3,800 | 2,434 / 6,800 | 1,059 / 2,272 | 1,313 / 6,426 |

The floor is `cd experiments && go run ./simultaneous -period 100ms`: 16 threads that only sleep, write, sync and send. Its lag was
1.5 / 2.0 and 1.5 / 3.0 ms without steal, and 1.6 / 5.0 with it. One operator alone syncs in 0.4 ms; 16 share about 3.5 serial flushes.
So the tail is the host and the shared disk. One cause was in the daemon, and one in the simulator.

## The timer slack delayed garbage collections

A collection overlapped 1.2 to 2.4% of the firings, which is enough to set a p99. Those firings stalled in steps of about 1.2 ms, the
[timer slack](firing-path.md). An idle processor sleeps for 3 µs before it steals a goroutine, the slack made that 1 ms, and a collection's
pauses must wait for that processor. The variants alternated by slot within two `bifrost` runs, the second with `GOGC=10`. CPU is from six
side-by-side runs of `stream-40k` on slower machines.

| 1 ms of slack on | Lag during a collection, p50 | p90 | Other firings, p50 | CPU per epoch, s |
|-|-|-|-|-|
| Every thread | 2.0, 1.7 | 3.4, 3.3 | 0.86, 0.91 | 0.40-0.48 |
| No thread | 1.4, 1.5 | 2.3, 2.5 | 0.90, 0.96 | 0.47-0.63 |
| **The monitor thread** | 1.6, 1.6 | 2.6, 2.5 | 0.88, 0.95 | 0.40-0.49 |

At 20,000 queries/s, the final commit used 2 to 6% more CPU than `b23fd4f` in each of three pairs, probably for this change, and its median
query took 0.39-0.43 ms instead of 0.48-0.58.

The first version left the slack on a spare thread too, which had inherited it from the runtime's template thread. `/proc/TID/timerslack_ns`
showed that. Now 15 of 16 daemons had it on the monitor alone.

## The simulator

- A subscriber grew its read buffer and cloned each event. The page faults between two reads cost up to 4.5 ms in a run's first slot.
  With preallocated buffers that slot is like the others.
- The 40 ms delay before decoding limited a subscriber to 1,600 events/s. A full queue now ends the delay.

## Rejected

| Option | Result |
|-|-|
| Wake the store's writer before the subscribers, for outcomes | p50 changed by −0.09 to +0.08 ms in four runs |
| The same for commits, so that a proposal precedes its slot event's broadcast | Proposals were 0.12 ms slower in both runs |
| Reno instead of BBR on streams, with or without a 2 MiB receive buffer | 0.09 and 0.02 ms at p50 for the largest events, in separate runs |
| A blocking thread per simulated subscriber, and `GOGC=800` in the runner | 0.07 ms at p50, and no lower p99 |
| Floor: 10 rows instead of 1,000, as if definitions were written earlier | 0.2 to 0.3 ms, for a second sync and a new format |
| Floor: `O_DIRECT` | 4.1 / 14 ms in one run, against 1.6 / 5.0 |
| Floor: one CPU per operator | 1.7 / 2.4, against 1.6 / 5.0 and 1.5 / 2.2 |
| Floor: `lazytime`, because this ext4 has no journal and each sync writes a second block | The same three requests per sync |
| No allocation, or no collection, during a firing | Not built. A firing allocates about 11 KB before delivery, and few collections still cost 3 ms |

## Old against new

`b23fd4f` and `a6e5d2e` ran alternately, each with its own simulator. Cells are the worst duty type's p99 in ms, with the steal in seconds.

| Scenario | `b23fd4f` | `a6e5d2e` |
|-|-|-|
| `aligned-one-dead`, 52 slots, seeds 4 to 6 | 7.2 (0.4), 10.3 (5.5), 4.8 (0.3) | 4.95 (0.5), 24 (26), 3.7 (0.2) |
| `bifrost`, 32 slots, seeds 1 to 3 | 2.7 (1.9), 5.8 (70), 2.8 (2.6) | 18 (123), 2.9 (19), 2.1 (1.9) |

The new commit was lower in the runs with little steal, but those are few, and steal outweighs the change. The run with 123 s of steal also
had 19 queries over 50 ms. On 8 cores, `aligned-minority-wrong` had a worst p99 of 4.9 to 15 ms in nine runs, and 24 operators of `bifrost`
5.8 and 6.5 ms, mostly in the sync. [The manual](earlier-benchmarks.md#measured-quorum-lag) has the final runs.

## Wrong guesses

- That the slack was harmless because due times use a timerfd. An earlier comparison of medians could not show an effect on 2% of the firings.
- That BBR's pacing, or the order of hand-offs, made the tail.
- That a disk per operator would meet the target. It lowered the attestations' median by up to 0.6 ms, but proposals then wait for the time
  servers' round trip.
