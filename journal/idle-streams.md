# An idle stream has no goroutine

## Problem

With 10,000 cluster streams on two cores, other queries took up to 118 ms, streams at 1,000,000 validators received expired duties, and
the last subscriber needed 21 s to catch up under all loads.

Method: `go run ./bench -cases overload-… -node-cpus 0,1` on virtual machines with 8 cores, the load on the other six. Each figure is one
run unless a cell lists several, and the machines' speed drifts by a third between runs. Times are in ms. *Cluster lag* runs from the due
time until a cluster's stream has the event. An aggregation expires after 167.

## Stacks

A stream had a writer that waited for events and a reader that waited for the disconnect. Every garbage collection scanned 20,000 stacks,
and a connection storm causes a dozen collections in two seconds. Now a cursor parks with a function that the notifier or the replay queue
starts in a new goroutine, the heartbeat is a timer, and one epoll instance reports disconnects.

| 10,000 streams | Before | After |
|-|-|-|
| RSS in MiB at 40,000 validators (30 when idle); at 1,000,000 (330) | 233; 529 | 74; 369 |
| Slowest query | 107; 90 | 21; 47 |
| Slowest firing | 24; 72 | 13; 18 |
| Exit | 250 | 229 |

Rejected unbuilt: noticing a disconnect only when a write fails. That takes two heartbeats, during which 10,000 subscribers that reconnect
would exceed the limit of subscribers and be refused. Other platforms keep a reading goroutine.

## Who runs first

| Change | Measured at | Before | After |
|-|-|-|-|
| Whole-slot tasks wait for the delivery of duties, if they had to queue anyway | 1,000,000, all loads: cluster lag p50, maximum; expired events | 79, 211; 2,677 | 41, 139; 0 |
| The dispatcher releases its mutex after it has woken the unfiltered subscribers | 40,000: lag p50 | 3.1, 2.8 | 2.8, 2.1 |
| A replay runs for 2 ms between polls instead of 0.25 | 1,000,000, all loads: seconds until live, p50, maximum | 11.2, 13.1 | 9.2, 11.1 |
| At 1,024 connections the descriptor table grows to the limit at once | 1,000,000: slowest query | 91, 61 | 60, 44 |
| A subscription's request yields as soon as it is read | 400,000, four storms: queries' p99; maximum (floor: 3.4-6.0; 8-34) | 12-29; 47-77 | 3.3-4.9; 8-19 |

The last row was the cause of the slow queries in storms, and garbage collection only added to it. The accept loop was paced, but a busy client sends its
requests well after it has connected. So accepting cost nothing, and then thousands of requests were ready at once. The runtime takes 128 per poll, in
order of arrival, and a query waited behind all of them. The trace showed no long wait, only a run of 6 to 10 ms ones. The row's variant delayed every
connection's first request, which took a query on a new connection 129 ms; now only `GET /v1/events` yields.

A lone whole-slot query does not wait for a delivery, which can take longer than its 50 ms. The descriptor table's row is within the noise
of the queries' other causes; a trace showed `accept` blocked for 12 and 36 ms at its doublings. The table does not start at full size,
because that is 512 KiB of kernel memory for each of 40,000 small processes.

## Replays

Reading the store took half of a replay's time at 1,000,000 validators. A large cluster fills its write buffer with one slot, and then went to the
back of the queue, so each of them read the range again by itself. Now a cursor returns to the group that is being served. In a model with 36
subscribers that read 1 to 12 events per turn, 192 slots cost 365 reads instead of 2,200.

What remains of the 7.6 s that the median stream needs for 100 slots is serial, under the queue's lock: 1.9 s of reading, 1.5 s of cache misses in
the cluster indexes and 1.8 s of encoding. Up to 3 s pass before the last stream connects, because the [accept queue](accept-queue.md) overflows.

Cursors within 8 slots of the head have their own queue again. Sharing one had let a hung read of an old slot cost them the live duties.

## What failed

- **Yielding after every accepted connection.** The slowest query did not change (19 to 40 against 22 to 57, four storms each). Under all loads
  only about 1,000 connections were accepted per second, TCP's SYN backoff grew, and 43 streams were still behind after 52 s.
- **Serving a cached range up to 16 times in a row, with writes of 64 KiB.** The guess was that late arrivals cause most rereads. The median
  went from 7.6 to 7.5 s, and under all loads the last stream took 15.7 s instead of 11.1.
- **Polling the network between the batches of a broadcast, and pausing a fetch's decoder during deliveries.** At 1,000,000 validators the slowest query
  took 61, 45 and 68, against 46, 49 and 96, and the largest cluster lag was 154, 163 and 118, against 138, 177 and 118.
- **`GOMAXPROCS` of 3 or 4 on two cores,** so that the kernel preempts a long computation for a query. The slowest query still took 42 to 107.
- Not built: a cache of encoded event headers, for at most 1.5 s of the replay. With a time source, each delivery has another deadline.
- Not built: reusing a slot's 8 MB encoding. It would remove two collections of three at 1,000,000 validators, but blocked writes share that
  buffer, so a wrong reference count would be a wrong event.
