# Expensive requests run at a lower priority

## Problem

On two cores with 400,000 validators, 64 clients that asked for whole slots in a loop made an unfiltered subscriber lose 21 of
130 duty events, and other queries took up to 27 s. Each request encoded 3 MB for itself, and all 64 handlers were runnable at
once. The Go scheduler has no priorities, so the actor queued behind them.

Method: `make bench`, cases `overload-*` and `sets-*`, with the daemon pinned to two cores. The first table is from single runs
of 6 slots on a 32-core machine at a load of 14 to 16. Times are median/maximum in ms.

## Whole slots

| Variant | Firing lag | Other queries | Percent of a handler that writes the same bytes | RSS, MiB |
|-|-|-|-|-|
| Idle | 3.1/6.0 | 0.9/12 | | 130 |
| Release 0.1.0 | 138/404 | 2,767/6,306 | 19 | 298 |
| Shared pages; a semaphore admits one task | 3.4/8.0 | 0.9/13 | 57 | 128 |
| The semaphore admits two | 17/47 | 33/78 | 99 | 135 |
| **Two, and each task first waits in the network poller** | 5.5/30 | 0.9/16 | 80 | 129 |

A semaphore hands the processor from one task to the next, so no run queue is ever empty, and the runtime polls the network only
every 10 ms. One task leaves a processor to poll and wastes it. The last variant writes a byte to a pipe and parks until the poller
reports it. That happens once a processor has nothing else to run, and the queries and timers that became ready come with it.
`runtime.Gosched` and a short sleep were not tried: both make the goroutine runnable before the poll.

| Further step | Percent of the floor at 40,000 | At 400,000 |
|-|-|-|
| None | 50 | 80 |
| The prefix and suffix are in the pages, which hold 1,500 rows instead of 1,000 | 58 | 123 |
| Consecutive tasks poll only every 250 µs | 66 | |
| The header is flushed first, so a small set is one task; on an idle machine | 70 to 84 | 108 to 118 |

The last step's gain is within the noise: the commit before it had 76 on the idle machine. The target of 80 is not reliably met at 40,000.

## Clients that do not read

300 of them, each asking for one of 32 slots; RSS in MiB at 400,000 validators, where idle is 130:

| Variant | RSS |
|-|-|
| Release 0.1.0 | 252 to 395 |
| Shared pages; a blocked write holds one | 144 to 227 |
| A blocked write holds none | 239 |
| **Evicted pages are reused** | 146 to 167 |

The wrong guess was that the held pages were the memory. Most was garbage: 1 GB was allocated in a second, and a collector with no
idle processor fell behind. Holding no page stays, because it keeps 40,000 such clients from holding 15 GB. It needs `io.ReaderFrom`,
the only way in which `net/http` gives a handler its socket without a hijack.

## Reconnect storms

Replays, disconnects and the accept loop use the same wait. When 10,000 clients connected at once, the slowest other query took 115 to
276 ms before the accept loop yielded, and 24 to 54 ms after. But the first figures are from a machine at a load of 50, the second
from an idle one, so the change's own gain is unknown. Later runs had 25 to 89 ms. The cause of that rest is not established; a
collection with 20,000 stacks to scan is the suspect.

An idle processor polls before it steals work, so background tasks take one of two processors even while 10,000 live events wait in
the other's queue. Replays now wait until a live delivery has drained. At 1,000,000 validators, expired events during a replay went
from 1,225 to 765, 0 and 0, and with all loads from 6,520 to 533 to 3,884. Whole-slot queries do not wait, because a delivery can
take longer than a query may.

## Processors

A burst from 1,000 to 30,000 queries per second on 32 idle cores. Slowest query in ms, three runs of five bursts:

| Setting | Slowest query | Peak RSS, MiB |
|-|-|-|
| `GOMAXPROCS=32` | 27, 38, 1,088 | 43 to 63 |
| **8** | 15, 14, 20 | 33 to 35 |
| 4 | 28, 15, 19 | 33 to 35 |
| 32 with `GOGC=400` | 22, 23, 15 | 75 to 87 |

The 1,088 ms is presumably a full accept queue, in a run whose host withheld the most CPU. A heap goal that follows the allocation rate was not
built, since the limit does as well without the memory. The floor's own maximum is 120 to 230 ms, probably while its descriptor table grows.

## Where the largest operator's CPU goes

It used 5.4 to 6.2 s per epoch in `bifrost`, against 0.22 in the single-node benchmark. The suspect was idle processors that spin, but
at 1,000 queries per second one query costs 210 to 270 µs with 4, 8 or 32 of them. `perf` puts 61% in system calls, mostly futexes and
context switches, since each query wakes sleeping threads. That operator holds up to a quarter of the seats, so it answers up to 500 of the
scenario's 2,000 queries per second, which is up to 7 s per epoch of 64 s. This is an estimate: the scenario itself was not profiled.

## Later: the header in the first page's write

A small set's header was a write, a packet and a wake-up of the client of its own. The connection now holds it until the first page is written.
At 40,000 validators, alternating, the medians were 79.5 and 87.3% of the floor, against 78.5 and 75.9. [Storms and replays](idle-streams.md) changed too.
