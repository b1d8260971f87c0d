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
