# Where one node's time goes at peak load

## Method

`taskset -c 2-7 go run ./bench -cases '^peak-400k$' -slots 14 -node-cpus 0,1`, on 8 processors of a virtual machine (Intel Xeon) whose other 24 were busy.
The node has two. It serves the 10,000 largest clusters' streams, 5,000 queries a second and a scrape every 4.7 s. The first of three upstreams hangs, the
others have a p99 of 3 s, and a reorg replaces two epochs' duties. Times are in ms from the due time, at the subscriber.

**The limit** is a process on the same two processors, directly afterwards. It has encoded every event beforehand and knows each due time. It sleeps, syncs a
record of the same size, and makes one `write` per stream from both processors, while `net/http` answers the queries with a constant. A write on loopback costs
about 12 µs here, because it includes the subscriber's TCP input and wake-up. So 10,000 streams need 10,000 × 12 µs / 2 = 60 ms.

**Half, 90% and last** are the times by which that share of an instant's streams had the event: the median of 14 instants, with the worst in parentheses.

**Shares** are from `perf record -e cpu-clock -F 999 -g -C 0,1 -k realtime`, counting the samples between each due time and the median 90% time. *Sending* is
a stack with `tcp_sendmsg`, and *waiting* an idle processor. A sync is asynchronous, so *disk* is the limit's time until its first stream, and part of the waiting.

## Before (`cce67b9d`)

| Validators | Event (streams) | Half | 90% | Last | Limit: half; 90%; last | p99 ÷ limit's | Computing | Sending | Waiting | Disk, ms |
|-|-|-|-|-|-|-|-|-|-|-|
| 120,000 | Slot (10,000) | 90 | 140 | 152 (220) | 34; 61; 68 | 2.6 | 59% | 23% | 18% | 0 |
| | Attestation (1,325) | 12 | 21 | 23 (39) | 4.7; 7.7; 8.4 | 2.6 | 63% | 29% | 8% | 0.9 |
| | Aggregation (1,325) | 12 | 19 | 22 (27) | 4.4; 7.3; 8.0 | 2.5 | 61% | 25% | 14% | 0.8 |
| 400,000 | Slot (10,000) | 62 | 115 | 131 (222) | 28; 53; 59 | 3.0 | 61% | 28% | 11% | 0 |
| | Attestation (2,600) | 20 | 32 | 35 (126) | 8.8; 16; 17 | 4.5 | 54% | 23% | 23% | 1.4 |
| | Aggregation (2,600) | 20 | 34 | 38 (123) | 7.7; 14; 16 | 6.2 | 66% | 24% | 10% | 0.8 |

| Validators | Typical query | Slowest 1% from | Slowest | Over 50 ms, of 140,000 | Limit: typical; 1%; slowest | Slot events over 100 ms |
|-|-|-|-|-|-|-|
| 120,000 | 0.64 | 5.9 | 99 | 206 | 0.61; 6.8; 22 | 43% |
| 400,000 | 0.66 | 5.9 | 82 | 217 | 0.63; 9.0; 24 | 29% |

The processors were busy, and only a quarter of it was sending. Of a slot event's time at 400,000, 29% is reading the log, encoding and the path of a write through
package `net`, 11% is the check of every socket's backoff (whose period of 500 ms had locked onto the slot), 10% is growing the new goroutines' stacks, and 8% is queries.
The 11% of waiting is the barrier after each batch of 32 goroutines.

**Why the last were last.** They were last in the queue: from half to last the curve is a straight line, as the limit's is. The worst instants at 400,000 are those of
the reorg's slot, where fetches (35%) and the collector (17%) held both processors for 60 ms before the first stream was served.

## After the dispatcher writes events itself (`797ee829`)

From here on, times are from an otherwise idle machine with 32 AMD EPYC cores, which ran four such cases side by side. A write costs 17 µs there, so its limit is higher.
Commas separate alternating runs. Shares are still from the Xeon.

| 400,000 validators | Before | After | Limit |
|-|-|-|-|
| Slot: 90%; last | 162, 166, 195; 210, 237, 230 | 118, 111, 117; 133, 120, 128 | 76-79; 82-88 |
| Attestation: 90%; last | 38, 41, 46; 41, 45, 51 | 40, 29, 31; 44, 33, 33 | 21-24; 23-28 |
| Aggregation: 90%; last | 47, 49, 51; 51, 53, 56 | 38, 35, 37; 41, 38, 40 | 21-24; 24-27 |
| Query: typical; slowest 1% from; slowest | 0.4; 20, 26, 20; 110, 88, 65 | 0.4; 6.1, 5.8, 6.5; 37, 24, 34 | 0.4; 10-11; 23-31 |
| Queries over 50 ms | 670, 697, 89 | 0, 0, 0 | 0 |
| A slot event's computing; sending; waiting | 61%; 28%; 11% | 48%; 37%; 15% | |

## Now (`0d3faa9e`)

Each cell is the median of three runs, except the ratios and the slowest query.

| Validators | Event | Half | 90% | Last | Limit: half; 90%; last | p99 ÷ limit's | Computing | Sending | Waiting |
|-|-|-|-|-|-|-|-|-|-|
| 120,000 | Slot | 59 | 103 | 114 | 43; 77; 86 | 1.9, 1.5, 1.1 | 47% | 45% | 8% |
| | Attestation | 12 | 18 | 20 | 7.0; 11; 14 | 2.5, 1.7, 2.1 | 41% | 27% | 32% |
| | Aggregation | 13 | 20 | 22 | 5.9; 10; 12 | 3.5, 1.2, 1.8 | 53% | 24% | 23% |
| 400,000 | Slot | 63 | 107 | 118 | 42; 78; 88 | 1.5, 1.9, 1.2 | 47% | 46% | 7% |
| | Attestation | 19 | 33 | 37 | 12; 21; 25 | 4.2, 2.9, 1.2 | 50% | 25% | 25% |
| | Aggregation | 22 | 36 | 40 | 12; 23; 25 | 1.9, 1.7, 2.3 | 50% | 33% | 17% |
| 400,000, TLS and scopes | Slot | 68 | 122 | 134 | 49; 83; 96 | 2.0, 1.8, 1.3 | | | |
| | Attestation | 24 | 38 | 41 | 14; 24; 27 | 3.0, 2.9, 1.8 | | | |
| | Aggregation | 25 | 42 | 47 | 13; 24; 27 | 2.4, 2.0, 1.9 | | | |
| 1,000,000 | Slot | 57 | 103 | 115 | 44; 77; 86 | 1.7, 2.0, 2.4 | | | |
| | Attestation | 29 | 50 | 55 | 19; 33; 37 | 3.7, 1.8, 3.8 | | | |
| | Aggregation | 37 | 60 | 67 | 21; 37; 41 | 3.0, 3.7, 5.3 | | | |

The disk is under 1% of the samples, and 1 to 3 ms of a duty's waiting.

| Validators | Typical query | Slowest 1% from | Slowest | Over 50 ms | Limit: typical; 1%; slowest | `861022f`: slowest; over 50 ms |
|-|-|-|-|-|-|-|
| 120,000 | 0.36 | 4.8 | 20, 35, 22 | 0, 0, 0 | 0.39; 9.5; 23 | 119, 131, 81; 1,280, 923, 462 |
| 400,000 | 0.37 | 6.6 | 37, 29, 22 | 0, 0, 0 | 0.40; 11; 30 | 208, 337, 383; 13,400, 14,479, 15,111 |
| 400,000, TLS and scopes | 0.37 | 7.4 | 33, 31, 29 | 0, 0, 0 | 0.37; 11; 32 | |
| 1,000,000 | 0.42 | 12 | 76, 70, 51 | 9, 97, 1 | 0.41; 11; 23 | |

On the busy Xeon, under `perf`, one run at 400,000 had 6 queries over 50 ms. There `ca7908d` had 151, 22 and 140 at 120,000, and slot events at a p99 of 202 to 254. It has no
metrics per cluster, so its load is lighter.

## Each change's gain

| Change | Measured | Without | With |
|-|-|-|-|
| The dispatcher writes events itself, with one timer for all heartbeats, a backoff check only after a write, and one clock read per event. These were not separated. | The second table, which includes the next row | | |
| The decoding of a large set waits for the deliveries | 400,000: slot p99 | 286, 202, 160 | 143, 183, 138 |
| A collection that is near runs 200 ms before a due time | 400,000: slowest query | 43, 52, 38 | 37, 29, 22 |
| | Slot p99; attestation; aggregation | 160, 144, 209; 68, 62, 75; 77, 111, 53 | 143, 183, 138; 118, 80, 39; 60, 46, 73 |
| | The collector's share of a slot event's time (Xeon, one run) | 5% | 0 |
| A token's clusters are found by binary search | TLS, 100,000 clusters in the token: user time; expired events (Xeon, one run) | 97% of a core; 3,495 | 56%; 0 |
| The exporter writes text instead of an object per series | A scrape of 100,000; 250,000 clusters (Xeon) | 569, 576, 522; 1,527, 1,477, 1,398 | 29, 31, 30; 84, 82, 70 |
| The Go client's pool has 64 connections | The last of 1,250 queries, p50; maximum of 20 (Xeon) | 88, 95, 90; 235, 239, 242 | 25, 28, 29; 31, 38, 38 |
| | With 16; 32 connections, maximum | | 49, 53, 42; 40, 39, 40 |
| An exit skips the streams' bookkeeping, and closes the poller last | Exit with 10,000 streams (Xeon; limit 85 to 99) | 137, 134, 141 | 133, 129, 151 |
| It closes them in their order, from a shared counter | | 133, 129, 151 | 120, 122, 120 |

The early collection's gain in p99 is within the noise of three runs. It stays for the queries, and because the bound is real: in six runs with `GOGC=1000` the median
p99 of slot events, attestations and aggregations was 128, 50 and 47, against 158, 74 and 60 (both with `experiments/spreadworkers`). [The accept queue](accept-queue.md#draining-the-queue) has the storms.

## What failed

- **Deliveries that never yield,** as the limit's: 516 queries over 50 ms, for a slot p99 of 116 against 135 (one run each). With only one of the two writers yielding, the slowest query took 33 and 58.
- **Moving a writer off a shared processor** (`experiments/spreadworkers`). Traces on the Xeon show both writers' threads on one processor for 20 to 100 ms while the other idles,
  in about a third of the instants. The first attempt moved both threads, back and forth. The second changed nothing on the idle machine: slot p99 was 118 to 208 against 128 to 227, in six runs.
- **The first guess about collections.** Three runs with `GOGC=400` showed almost no gain, and I dropped the idea until six with 1,000 did.
- Not built: a cache of encoded headers, for at most 5%; `io_uring`, because entering the kernel is a small part of a write.

## What stands in the way

The last stream of a typical instant is at 1.3 to 1.8 times the limit. The target of 1.5 for p99 is missed, and a run's p99 is its worst instant.

1. **Sending.** On two processors the limit itself needs 84 to 111 ms for 10,000 streams, so an event is `late` at any overhead: 13% to 25% of the node's, and up to 7% of the limit's. Only more processors or fewer streams change that.
2. **Work per stream.** Reading the log, the clock and encoding are a quarter of a slot event's busy time and a third of a duty's, spread over cache misses with none above 4%. The limit does none of it.
3. **The reorg's instant.** A duty that resolves late fires while the next epoch's set is decoded. In one run its first stream had it 82 ms after the firing. That slot's trace shows decoding, a collection that the decoding
   caused, and 110 ms of the actor, which takes a step for every 512 rows. Decoding waits for deliveries, but not for a commit. Fewer reports of progress are the next thing to try.
4. **The kernel's placement of threads,** above: most of the waiting.

At 1,000,000 validators the node breaks. Up to 97 queries take over 50 ms, and in one run of three, 5,289 events of duties that had resolved late after the reorg expired on their way.
More than 11,900 streams were not tried, because the open file limit was 20,000.

**The exit** takes 1.3 times as long as closing the sockets, which alone takes 93 to 95 ms. 10 ms of the rest is the kernel's release of the process's memory.

## The gateway and the Beacon API

`peak-gateway-120k` sends the same streams, queries and scrapes to a gateway on two processors. Its three replicas run on others, with the same upstreams and reorg. The limit writes
one event per validator, as a gateway must, and still answers queries with a constant. `peak-beacon-120k` has 1,000 streams of `head` events, and 5,000 requests a second for one validator's
attester duty. The Beacon API cannot answer "unresolved", so the requests that wait for the duties after the reorg are a series of their own: they took up to 366, 423 and 521.

Times are of `53a7ddf3` on the idle EPYC machine, with 120,000 validators. Shares are of the process's samples during a whole run on the busy Xeon.

| Server | Event | First; half; last | Limit | p99 | Limit |
|-|-|-|-|-|-|
| Node | Slot | 0.5; 58; 114 | 1.1; 47; 96 | 142, 123, 150 | 92, 103, 114 |
| | Attestation | 2.1; 12; 19 | 1.3; 7.4; 13 | 32, 32, 41 | 19, 19, 21 |
| Gateway | Slot | 12; 317; 564 | 1.1; 48; 92 | **985, 496, 759** | 93, 101, 117 |
| | Attestation | 16; 34; 93 | 1.3; 7.0; 15 | **221, 84, 160** | 15, 23, 21 |
| Beacon API | Head | 2.7; 15; 25 | 0.3; 3.9; 7.4 | 38, 29, 31 | 8.3, 12, 13 |

| Server | Typical query | Slowest 1% from | Over 50 ms, of 140,000 | CPU, % of a core | Limit: 1%; CPU | Where the CPU goes |
|-|-|-|-|-|-|-|
| Node | 0.4 | 3.8, 5.8, 5.2 | 0, 0, 0 | 76, 66, 80 | 10; 66 | |
| Gateway | 38, 6.6, 42 | 782, 337, 539 | **61,558, 10,307, 64,984** | 184, 155, 187 | 11; 65 | Forwarding queries 54%, serving them 19%, streams 10%, votes 1% |
| Beacon API | 0.4 | 21, 14, 15 | 0, 0, 0 | 92, 85, 94 | 2.4; 60 | The handler 36%, `net/http` 35%, the scheduler and collector 20%, streams 3% |

**The gateway is the worst gap: its processors are saturated.** Each query costs three requests through `net/http`'s client, each with three goroutines, a write and a read. Deliveries give way to
queries, so they get what is left. One run had 37 expired events. `/v1/validators` took 1.5 to 2.3 s against a node's 0.09, and decodes three lists at the priority of queries.

The Beacon API's slow requests are those that arrive during a head event: they wait in one queue behind the 1,000 streams.

### Each change's gain

Alternating runs of 14 slots on the idle machine. The first row already has the gateway's heap ballast.

| Gateway, 120,000 validators | Queries over 50 ms | Typical query | Slot p99 | Attestation p99 | CPU, % of a core | RSS, MiB |
|-|-|-|-|-|-|-|
| `9b88d247` | 16,330, 16,024, 11,338 | 9.0, 10, 6.5 | 772, 646, 614 | 194, 96, 81 | 164, 167, 154 | 327, 320, 373 |
| Queries are pipelined | 4,748, 1,993, 2,879 | 0.8, 0.8, 0.7 | 381, 184, 207 | 104, 45, 65 | 136, 135, 132 | 300, 349, 337 |
| And lists are decoded at a low priority, and merged without a map | 82, 0, 0 | 0.8, 0.8, 0.7 | 246, 213, 203 | 51, 53, 35 | 133, 132, 130 | 213, 217, 217 |

| Change | Measured | Without | With |
|-|-|-|-|
| A replica's list is allocated once | Gateway, 400,000: queries over 50 ms | 1,928, 290, 6; earlier 3,713, 5,687, 3,593 | 10, 26, 6; without any scrape 78, 5, 84 |
| Event streams have a queue of their own, and a small request needs no goroutine or large buffer (not separated) | Beacon API: query p99 | 25, 15, 12 | 8.7, 5.8, 5.3 |
| | Queries over 50 ms; head p99 | 12, 0, 0; 32, 36, 72 | 0, 0, 76; 34, 33, 32 |

**Pipelining** sends a replica's queries for one validator over one HTTP/1.1 connection. Under load they share writes and reads, so the cost of a query falls when
the processors are scarce. Nodes need no new route. A stalled connection holds all of that replica's queries for up to 1 s, while the other two answer.

Not built:

- A route for batches of queries would gain the same, and add to the API, its scopes and its specification.
- Asking only two replicas at first saves a third of the forwarding, but a slow replica then delays queries until the hedge.
- Sharing an answer between concurrent queries can return one that a reorg has overtaken.
- Queries for a cluster's whole slot still use `net/http`, because a response of up to 1 MB would delay those behind it.

**What is left.** The gateway uses twice the processor time of a node. Forwarding is 29% of it, mostly the kernel and `http.ReadResponse`. So its last slot event is at 1.5 times
the limit, and a host that withholds processor time saturates it: one run at `708c11fe`, beside other cases and with waiting virtual processors, had 4,644 queries over 50 ms and 60 expired events.
At 400,000 validators its slot p99 is 327 to 479. A head event of the Beacon API takes three to four times its limit, because each stream has a goroutine that gives way to all others.

[The benchmarks](../docs/benchmarks.md#peak-load) have the final runs. Two trial runs started their peak cases together with a dozen other programs, and the virtual processors waited
for the host for 158 and 207 s. Beside the gateway's run above, the node's slot p99 at 120,000 validators was 234 and 244 in them, and one run at 400,000 had 6 queries over 50 ms.
The final runs kept the cases of 120,000 validators apart from other programs, and waited for 3 to 20 s.
