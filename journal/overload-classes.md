# Classes of work under overload

## Problem

Past its capacity, a node lost duties instead of queries. The kernel's ready list and Go's run queue are FIFO, so everything that waited for the
network waited for one request of every busy connection: 75 ms with 3,000. That was the dispatcher after each millisecond of deliveries, and also each
upstream reader and a gateway's votes. The sets of several clusters took 4 to 10 ms each at the actor's priority.

Method: `taskset -c 2-5 bin/bench -node-cpus 0,1 -cases '^flood-400k$'`. The node has two cores, 400,000 validators, 2 s slots and 10,000 streams. Each phase applies one
closed-loop load for two slots, beside 500 probe queries a second. An aggregation expires after 167 ms. The machine's other cores were busy, and rates drift by
a third between runs. Each figure is one run, and times are in ms.

**The floor** of a duty's last event is the idle phase's 41 to 65, which is [the cost of the writes](peak-load.md), divided by the four fifths of the processors that
small requests leave: 51 to 81.

## Result

| Load | Lost of 47,500 duties, before | After | Last duty event, before | After | Recovery, before | After | Answers a second, before | After |
|-|-|-|-|-|-|-|-|-|
| None | 0 | 0 | 65 | 49 | | | | |
| 3,000 connections of queries | 20,342 | 0 | 1,422 | 83 | 97 | 118 | 33,900 | 37,200 |
| 64 connections, 64 pipelined queries each | 22,389 | 0 | 1,823 | 82 | 45 | 12 | 76,000 | 34,500 |
| 1,000 for the 64 largest clusters | 42,102 | 0 | 8,128 | 69 | 1,578 | 48 | 344 | 138 |
| 256 with a form of 10,000 clusters | 47,046 | 0 | 5,490 | 71 | 2,263 | 170 | 56 | 106 |
| 2,000 for whole slots | 0 | 0 | 127 | 41 | 42 | 34 | 1,158 | 1,460 |
| Lists, explanations and upcoming duties | 0 | 0 | 62 | 65 | 31 | 48 | | |
| 1,000 for the status, and 1,000 scrapes | 4,100 | 0 | 269 | 54 | 266 | 38 | 48; 85 | 336; 155 |
| 1,000 that connect for each query | 12,721 | 0 | 347 | 50 | 110 | 18 | 1,366 | 23,500 |
| 1,000 that do not read | 10,743 | 0 | 583 | 65 | 120 | 59 | | |
| 1,000 replays | 0 | 0 | 150 | 43 | 182 | 18 | 2,188 | 5,935 |
| All of them, with 3,000 connections | 35,129 | 0 | 5,096 | 91 | 732 | 95 | | |

The old node's phases overlap where it was over a slot late.

With 1,000,000 validators, six of those phases lost nothing either, and the slowest recovery took 476. `peak-400k` had a query p99 of 12, 9.8 and 6.9, against 10 and 6.7 before.
Its last run, of the final code, had no query over 50 ms, and 354 events that resolved late after the reorg and expired. `peak-1m` had neither.

With TLS and tokens, the probe has a token of its own. Its median was 1.4 to 6.6 in every phase, and its slowest query 132. Without tokens it shares the
queue of 3,000 connections, and its median is 49.

## Design

`lowpriority.Budget` moves the backlog out of the kernel's list, into queues in which each pair of a token and a route takes turns.

| Class | Rule |
|-|-|
| The actor, the store, upstream and vote readers | No queue. The network is polled every 2 ms or so. |
| The dispatcher | After a yield, it runs for three times its length, up to 8 ms, or 32 while duties are queued. |
| Large live events | Parts of 512 KiB take turns, and the dispatcher does not encode them. |
| Small requests | They pass at once while a probe sees a poll within 2 ms. Otherwise they run in slices of 2 ms, or a quarter of the last yield. |
| Background work | After 25 ms of sustained work, each slice waits for the deliveries, and for small requests up to four times its length. |

Small requests hold no permit while they run, so a gateway's wait for its replicas or a stalled write blocks nobody. They are never refused, because a refusal costs as much as an answer.

Two results are shared: the status, and the large set of equal requests. A request joins a computation only before it starts, so nothing has to invalidate
either. The key has the token's grant, which a reload replaces. The list of large selections only selects a queue.

## Each change's gain

| Change | Measured | Without | With |
|-|-|-|-|
| Small requests take turns | 12 s slots, 3,000 connections: duties lost | 14 to 29% | 0 |
| A slice of 2 ms instead of 0.25, and the probe (not separated) | 64 connections: percent of the old rate | 73, 76, 74 | 98, 85, 77; later 93, 83, 105, 82 |
| A request takes its turn before it is read | 3,000 connections: thousands of queries a second (old: 41, 30, 37, 29) | 29, 30, 30, 21 | 43, 34, 44, 36 |
| | 64 connections (old: 59, 35, 33, 39) | 55, 29, 34, 32 | 49, 38, 43, 32 |
| Large events take turns | 250 unfiltered streams that do not read: duties lost | 31,376 | 1,856 |
| One cluster's streams have another flow than unfiltered ones | The same at a gateway | 1,082 | 0 |
| Refusals have a low priority | 2,000 connections: whole slots a second; refusals | 256; 14,452 | 985; 4,444 |
| A turn counts at least 60 µs (with the turn before the read) | Gateway, 3,000 connections: last duty event | 223 | 103 |
| A late probe counts as a yield | `peak-400k`: queries over 50 ms; slowest | 18; 56 | 0; 42 |
| A selection that had over a page of rows becomes background work | Gateway, the 64 largest clusters: recovery; answers a second | 5,809; 2 | 45; 5,994 |

A profile with 3,000 connections showed no single cost of waiting after the parse: the queue itself was 4.7%, and `net/http`'s background read rose from 5.5 to 9.2%. The rest was
spread over functions that first touch the request after its wait, so it is probably cache misses. Before the read, a connection has no such state.

## What failed

- **Every request passes the queue, with slices of 250 µs.** The poll that ends a slice delivers its requests before the worker, so all of them parked: 59% of the rate of a
  constant handler, instead of 84%. Longer slices alone did not remove that.
- **Refusing at once.** Closed-loop clients turned the refusals into a flood of small requests, which has a higher priority than the accepted large ones.
- **Judging a set by its number of clusters.** The 64 largest have 43% of the validators.
- **Subscriptions as background work.** Of 10,000 that reconnect, the last was served after 1,290 instead of 1,026. It is now 1,039.
- **Turns of 512 KiB for one cluster's stream,** for the gateway's loss below: 0, 0 and 754 duties lost, against 0, 1,398 and 0.
- Not built: a longer slice for the dispatcher alone, which leaves the readers of upstreams and votes in the FIFO list. LIFO order with refusals of old queries, which turns
  75 ms into errors. Flows by a connection's idle time, which cannot tell a client that has fallen behind from a loop.

## What stands in the way

- **A gateway under all loads at once** lost 309 and 1,398 duties in two of six runs, and none under any single load. Its many queues each take a slice, so the dispatcher's
  first limit of 8 ms was too short, and the last duty event came after about 185. With 32 ms it came after 108, 75 and 89, and nothing was lost. But a node at peak load then had 10 and 123 queries over 50 ms,
  where the old code had none, so the longer limit applies only while duties are queued. The table has concurrent runs on a busy host. They are too few to separate the limits at peak load.

  | Limit | `peak-400k`: queries over 50 ms | All loads at a gateway: last duty event; lost |
  |-|-|-|
  | The old code | 0, 0, 0 | |
  | 8 ms | 0, 14, 0 | See above |
  | 32 ms | 51, 0, 0 | 64, 73, 77, 84; none |
  | 32 ms only for duties | 0, 0, 0 | 76, 54, 79, 61; none |

- **Queries of the overloading token** wait for their connections' count times 25 µs. Only a refusal that is cheaper than an answer would help, and the write is most of both.
- **A connection storm** still delays a query on a new connection by up to 830 ms (before: 916), because its token and route are unknown until it is accepted. On an open
  connection the slowest took 26 and 27 (before: 138). The storm's peak RSS rose from 95 to 141 MiB.
- **Streams of one token** share a flow, so hundreds of its unfiltered streams can expire each other's events. Each costs 3 MB for an event.
- **One token can take every subscription.** Evicting a stream breaks the promise to subscribers, and a reserve for other tokens lowers the stated limit of a sole one. Neither was built.
- **A gateway whose replicas are flooded** lost no duty (`flood-replicas-120k`), but 34% of its queries were `unresolved` beside 3,000 connections on each of two replicas. Those
  shared six cores with the third and the load, and have 30 ms to answer.
