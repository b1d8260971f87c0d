# Queries after a long pause

The soak scenario failed P3: after a pause of 62 s, queries that were sent after the process had resumed took up to 227 ms.
The first suspect was the actor's catch-up, but queries never wait for the actor. While a process is stopped, the kernel
still completes connections, up to Go's default backlog of 4,096. Each timed-out query leaves one, and they are all accepted and
served before a new one.

Measured by stopping a daemon (GOMAXPROCS=2, busy host), sending and abandoning N requests, resuming it and timing one query on
a new connection. Four runs each, in ms:

| N | Unchanged | Descriptor table grown at start | Also backlog 511 |
|-|-|-|-|
| 250 | 9-11 | 9-12 | 8-12 |
| 500 | 34-46 | 15-17 | 13-17 |
| 1,000 | 52-65 | 44-52 | 12-17 |
| 4,000 | 189-244 | 205-226 | 13-18 |

There are two causes. An abandoned connection costs 30 to 55 µs. And the kernel blocks `accept` each time it doubles the
descriptor table of a threaded process, about 25 ms in all up to 512 descriptors. Neither fix is enough alone.

Rejected without a measurement: resetting the whole queue after a pause, which also resets clients that are still waiting; and
an allowance in the checker, which would only hide the delay.

The cost: a burst of more than 511 connections that outruns the accept loop has its excess retried by TCP a second later. The
same happens to a connection that arrives between the resume and the first `accept`, so the last column waits 1 ms before its query.

The same queue delayed the first query after each start by 88 to 115 ms with 40,000 public keys, because the port opened before the
list was read and the table was grown before the first `accept`. The port now opens last, and the table grows beside the server.

## Abandoned connections

With a full queue, soak runs still had a query of 56 or 58 ms about once per hour. Short experiments never came close, so the
cause is a guess: 511 goroutines and their buffers need fresh pages, and a page fault is slow in these virtual machines.
The slowest of 20 queries in the first 60 ms after a resume, with 512 abandoned connections, ten resumes on a 4-core machine:

| Option | Median, ms | Maximum | Slowest query of a 30-slot run with pauses |
|-|-|-|-|
| Backlog 511 | 22 | 25 | 19, 8.5 |
| Close a connection unserved if the client has closed it and its request is 1 s old | 14 | 20 | 12, 14 |
| The same with raw `accept4`, without the runtime's poller | | | 13, 12 |
| Backlog 128 | 5 | 14 | |
| Backlog 128 and closing | 3 | 10 | |

The second was chosen. Backlog 128 is faster, but a client that opens a few hundred connections at once is more common than a
pause, and an overflow costs it a second. The raw loop gained nothing: the rest is the kernel's work to close each socket.

## A backlog of 4,096

Tried again for `connection-burst-waits-a-second`. The slowest of ten queries after a resume with a full queue of abandoned connections,
five alternating runs on a loaded host with `GOMAXPROCS=2`:

| Option | ms |
|-|-|
| Backlog 511 | 14 to 21 |
| Backlog 4,096, with a descriptor table of 8,192 | 135 to 179 |
| Also raw `accept4` for abandoned connections, and their `close` at a low priority afterwards | 37 to 48 |

The last is in `experiments/acceptqueue`. It was not adopted: it leaves no slack under the 50 ms of a query, and it holds up to 4,096 descriptors outside the
connection limit, which the store can need. A backlog of 2,048 with a bound on those descriptors is the next thing to measure.

## Draining the queue

`bench -cases storm`, on two processors of a busy machine; the worst of three storms, in one run each. A raw `accept4` costs under 5 µs, and serving a connection 50 to 100. So each
`Accept` now moves the kernel's queue into the process, up to the connection limit, and serves the newest first. A query after a pause then passes the abandoned connections, which
removes the reason for a short backlog.

| | Backlog 511 | Backlog 4,096 | Also drained, newest first |
|-|-|-|-|
| The last of 10,000 subscribers is connected | 8,612 | 1,372 | 899 |
| Slowest query on an established connection meanwhile | 33 | 89 | 13 |
| Slowest query on a new one | 2,914 | 1,176 | 576 |
| The last of 2,000 queries on new connections | 2,055 | 140 | 161 |
| A query after a pause with a full queue | 9 | 82 | 21 |

| 10,000 subscribers with TLS | Before | Handshakes in a low-priority queue | In the queue of `Accept` |
|-|-|-|-|
| Established queries: p99; slowest | 64; 165 | 18; 96 | 6; 42 |
| Query on a new connection, p50 | 112 | 2,437 | 6 |
| RSS, MiB | 221 | 360 | 205 |

With a queue of their own, accepting outran the handshakes, and thousands of them waited in order with their buffers. A query that connects while a storm is still arriving is buried
under it. Telling the two apart needs the request, which TLS hides. The descriptor table now starts at 8,192, which is 48 KiB more of the kernel's memory per process.
