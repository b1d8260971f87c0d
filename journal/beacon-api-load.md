# Load on the Beacon API

**Problem.** A request for 120,000 duties took up to 126 ms. And nobody had measured what a load does to a second validator client.

All figures are from two pinned processors of a virtual machine with 32, at a load average of 10 to 60 from other jobs, unless a row says otherwise.

## The duties of 120,000 validators

The floor is a handler that reads and writes the same bytes (30 MB): 10 ms on the idle host, and 13 to 19 ms on the busy one.

The first profile had a surprise: 47% of the process's time was the table of clients, which ran after each response in the same queue as the next request.
A later change had added a binary search for each index to it. The response itself was 39%.

| Change, each added to the last | Shuffled, p50 in ms | Scoped token | Note |
|-|-|-|-|
| Before | 68, 71, 75 | 157 | Host nearly idle |
| The table is keyed by cluster key, searches in batches, and is updated before the response ends | 43 | 116 | Rejected: the first request, which is the only one of a real client, rose from 35 to 57 |
| It is updated afterwards in its own queue, two requests at a time; a token's clusters are compared by key | 41 to 45 | 52 to 58 | |
| Reno instead of BBR on a loopback address | 36 to 42 | | Faster in 4 of 5 pairs, by 0.5 to 6 ms |
| Two goroutines take alternate pages of 2,048 rows (chosen) | 31 to 39 | | |
| The same with pages of 768 or 1,024 rows, without Reno | 46 to 47 | 60 to 71 | Rejected: each turn wakes a thread |
| The same with pages of 4,096 rows | 35 | | No gain for twice the memory |

Timers in the handler, before the last two changes, gave a median of 0.4 ms for reading, 1.9 for parsing, 2.3 for the check that all are listed, 9.5 for
finding the rows, 11.1 for encoding and 13.4 for writing. Finding rows is cache misses. A copy of each set with one cache line per validator, or of the encoded
rows, would remove them, but the one request that a client sends for an epoch would have to build it. Neither was built.

Three alternating runs of `bench -cases 'beacon-duties$'`, in ms, as p50 and slowest of 101:

| Request | Before | After | Floor in the runs after |
|-|-|-|-|
| Shuffled | 85, 128; 60, 117; 83, 134 | 31, 47; 36, 58; 36, 53 | 14, 30; 16, 31; 17, 38 |
| In order | 32, 64; 51, 80; 56, 102 | 23, 39; 30, 43; 32, 45 | 13, 38; 17, 60; 18, 29 |
| Shuffled, with a token of 30,000 clusters | 190, 309; 150, 258; 203, 299 | 36, 80; 48, 91; 49, 126 | 13, 33; 14, 32; 17, 32 |
| Shuffled, 1,000,000 validators (one run of 13) | 1,175, 1,423 | 261, 374 | 105, 126 |
| The same with a token of 250,000 clusters | 3,253, 3,849 | 495, 782 | 114, 192 |

1,000 validators take 0.6 ms, or 2.0 with that token, the proposers 0.35, and the sync duties of 120,000 validators 8.

**The slowest request missed 50 ms in two of three runs, and always with the token.** On this busy host the floor's own slowest was 29 to 60 ms, and the median is 2.2 times
the floor's. No run after the change was on an idle host. A token adds 5 to 13 ms to the median, to hash its cluster IDs and to look up each validator's cluster before the first byte.

## What a load cost

`beacon-load` runs a validator client beside eleven loads, with the gate. The client follows heads on an old and a new stream, publishes blocks and attestations, and
asks for data to sign and for duties, also on new connections. What fails or takes 500 ms counts as lost. That is a quarter of the benchmark's slot, and stricter than 12 s slots need.
The open file limit of 20,000 permits 1,250 connections. The first version of the case sent a wrong `Host` header, so every load was refused; it now fails on any unexpected status.

One run each. The losses are of about 197 requests and heads. No run lost a firing.

| Load | Lost, before; after | Firing's largest lag in ms | Peak MiB | Recovery in ms | HTTP API's queries, p99 in ms |
|-|-|-|-|-|-|
| None | 0; 0 | 1.6; 2.4 | 62; 60 | 209; 143 | 6; 5 |
| Small duty requests on 3,000 connections | 188; 0 | 7.7; 4.7 | 118; 109 | 718; 274 | 28; 11 |
| 256 requests for all duties | 3; 0 | 6.1; 11 | 567; 321 | 15,417; 348 | 8; 18 |
| Small forwarded reads on 3,000 | 190; 0 | 1.9; 6.9 | 129; 299 | 853; 331 | 12; 37 |
| 128 reads of 64 MiB | 119; 0 | 26; 6.2 | 933; 137 | 354; 174 | 90; 6 |
| 3,000 that connect for each request | 5; 0 | 8.5; 17 | 97; 152 | 753; 342 | 42; 95 |
| 3,000 event streams | 190; 0 | 4.9; 14 | 90; 143 | 840; 293 | 13; 13 |
| 3,000 stalled readers and writers | 185; 7 | 108; 10 | 1,314; 339 | 24,031; 650 | 156; 28 |
| 72 uploads of 32 MiB | 23; 0 | 179; 11 | 1,403; 573 | 2,714; 160 | 221; 23 |
| Small registrations on 1,000 | 11; 0 | 5.7; 3.9 | 163; 526 | 525; 206 | 21; 6 |
| Data to sign and signed messages on 3,000, half of them hung | 190; 4 | 6.4; 11 | 136; 460 | 700; 438 | 20; 53 |
| Hung reads and registrations on 3,000 | 187; 3 | 6.1; 18 | 116; 727 | 120,334; 582 | 22; 77 |

The runs before had a new process for most loads, and those after had one for all, so their memory includes the earlier loads' and, from the uploads on, 256 MiB of kept settings.
After the runs before, the small, stalled and hung loads got some connections from a second address, the storm another route, and the stalled uploads larger bodies.
All 14 losses after are timeouts in the three loads that overfill the listener with stalled connections. Earlier builds lost up to 48 in the stalled one.

With 1,024 files and 1,000 idle connections to the HTTP API, the load of data to sign took a node with one upstream to 902 descriptors before, and to 805 after. The client lost 190 and 44,
of which 31 were on new connections.

## Decisions

**One rule for every resource.** A *tenant* is an address with a token's clusters, and a *flow* is a tenant's route and size of body. The largest flow of the largest
tenant gives way. Fixed classes alone would not separate two clients that both publish, and shares by address alone would not separate clients behind one proxy.

| Resource | Mechanism | Rejected |
|-|-|-|
| Processors | The process's budget. Data to sign and signed messages have a queue that does not wait for the HTTP API's queries. | The limit of 2,000 forwarded requests a second: its FIFO delayed data to sign by up to 500 ms |
| Upstream connections | A flow stops at two thirds of a pool, because a publication cannot be cancelled to make room | A limit per tenant, which an ordinary large client would reach |
| Memory | Eviction from the largest flow; in one's own flow only of requests without progress | Evicting by age: under 256 large requests each was older than 1 s. Waiting for memory: stalled uploads would hold the queue. |
| Client connections | Close after the response, and refuse or evict only once the flow has stalled | Refusing at once, which loses a burst that the kernel's queue would have served |

The rejected options of that table were compared by reasoning, except the rate limit. These were measured:

- **Eviction alone is not enough.** Each evicted request had already been forwarded, and its detached attempt stayed. The load `signing` cost 87 requests, and 18 once a stalled
  flow was refused at the start of its request.
- **A firing wakes every gated request.** 750 of them delayed the firing's delivery by 31 ms. With a yield after the wakeup that was 5 to 16 ms.
- **A quick refusal can starve the admitted requests.** 256 large duty requests got 6,200 refusals a second on new connections, and none was answered. Reading the refused body at a
  low priority lowered that to 555, and still none was, because 116 admitted requests shared the processors. Answering two at a time gave 1.3 a second, and a flow of their own for the
  refused bodies 6.
- **The listener must keep up with the handlers.** With a time slice of 0.25 ms for accepting beside 2 ms for requests, a new connection took 413 ms at the median; with 1 ms, 192.
- **Requests at the gate are not stalled.** The first version refused 141 of a sole client's 192 requests for data, which 64 connections had served before. A test found that. Such requests now
  have [a slot](bugs/bursts-of-signed-duties-were-refused.md).
- **Event streams share a history.** Each had a queue of 96 KiB, which a storm of streams allocated for every connection.

## A full table cannot serve both

With 64 connections, two tests give the listener the same input for their first 1.2 s: 64 publications without an answer, and a further connection.

| Behind that connection, in the kernel's queue | The upstream | The right action |
|-|-|-|
| More of the same client's publications | Answers each after 1.2 s | Wait, and all succeed |
| 127 more, and then another client's request | Never answers | Close 128 connections within 0.5 s |

The queue shows only its first entry, and accepting one needs a descriptor. A burst that writes after 2 s and one that never writes are such a pair too. These were considered:

| Option | Result |
|-|-|
| Count a flow as stalled only if none of its requests has ended lately | The pair is still equal, and 240 registrations then hold the queue for 22 s |
| Close a publication's connection, and keep forwarding it | It is what eviction does, and cost 87 requests instead of 18 above |
| Answer a publication with 202 before any acceptance | A false success, after which a client tries no other beacon node |
| The same for [registrations](bugs/registration-batches-were-refused.md) (chosen) | They have no deadline, and each epoch repeats them |
| A slot for the [burst of a sole address](bugs/connections-without-a-request.md) (chosen) | No other client is known then |
| Borrow the HTTP API's free descriptors | Moves the limit about tenfold, but a flood here would then refuse signers there. The shipped limit of 65,536 files already gives the largest table. |

Only the chosen ones were built. In one pair of runs on a busy host, the loads `stalled`, `signing` and `hung` cost the client 35, 24 and 5 requests before them, and 25, 25 and 2 after.
A run of all loads on a busier one cost 72, 59 and 39. So the wait behind a flood is unchanged.

## What remains

**A new connection waits behind a load that exceeds the limit of connections.** 1,750 of the 3,000 are always in the kernel's queue, and two processors accept and answer
about 7,000 to 10,000 a second. That is 200 to 350 ms at the median, and over 500 ms at a load's start. Only more descriptors, or closing by address at once, would shorten it. The latter
would lock out a client at the load's address. Beyond the 4,096 entries of that queue, the kernel drops connection attempts for a second; that was not measured.

**Requests of one flow are not told apart.** A load with a client's address, token, route and size competes with it, as it would at a beacon node.

**Duties in a reorg.** The Beacon API has no "unresolved". An immediate 503 would keep the 50 ms, but a client then has no duties until its next retry, where its own beacon node would have
made it wait. The wait is the upstream's latency, so it stays, as a known issue.

**Connection storms delay the HTTP API's queries.** Before, the full listener kept most of a load out, at the price of the other clients. Now the p99 is 30 to 95 ms beside a storm,
because net/http reads a request before any queue sees it. Accepting as one more flow of the budget's small requests gave 13 and 31 ms for the storm and the hung load, against 30 and 43 in the
same series, but a new connection then took 405 ms instead of 192. A duty comes before a query, so that was rejected. A background queue gave 23 and 38, which is within the noise.

**Heads on 1,000 streams** take 14 to 28 ms at the median, against 23 before and a floor of 6, in single runs that differ more than the versions do. One stream gets its head after 1.5 ms.
The floor writes from two loops, whereas each stream here has a goroutine and net/http's chunked writer, and the 5,000 queries a second take most of a processor beside them. Passing heads through the budget's
deliveries brought the first stream's from 4.3 to 1.8 ms, and left the last at 22. The remaining gap needs writes to the sockets from one loop, as in the HTTP API, which was not built.
