# A gateway's fan-out

A gateway sends each query for a validator or a cluster to its replicas, and answers when two agree. This entry has the changes that
[ended its collapse](bugs/gateway-queries-collapse.md) and made it cheaper. [A gateway's queries](gateway-queries.md) compares the design with a local copy.

The figures are of `bench -cases '^gateway-queries-120k(-tls)?$'`: a gateway on two cores, and a node on the same two as the reference. Three replicas and the
load share six others. The host was a busy virtual machine, on which the same node served 30,000 to 60,000 queries a second. So read the percentages, which are of the node
in the same run, and ignore a difference of under 10 points. A cell is one run unless it lists several.

## The problem, and the limit

| At `9805b366`, resolved a second | 64 connections | 3,000 connections | With TLS |
|-|-|-|-|
| One validator | 16,600 (32%) | 133 | 15,200 (30%); 129 |
| One cluster | 6,700 (13%) | 4 | 6,100 (17%); 1 |

Under an open loop of 10,000 queries a second, it had not recovered 3 s after any stall.

The limit is the node's rate, because a gateway must serve the same HTTP request. That takes 28 to 33 µs, over half of it in the kernel. Half of the rate leaves as much again for
three replicas. A closed loop with 3,000 connections has a latency of 3,000 / rate, which is 100 ms even at a node. So no design can resolve those queries within 30 ms.

## A timeout that blames only the replica

The kernel's list of ready sockets is a FIFO, so a replica's answer waits behind the requests of all ready clients, and timers do not. Every query timed out with its answers in the socket, and
its client sent the next. Now a request fails only while its replica is *late*: a response was incomplete when the socket was empty, 30 ms after the request was written. That also covers a pause
of the gateway. A window, which adapts to the latency, keeps the backlog in the gateway, where a request is dropped unsent once its query has ended or has waited 0.5 s.

| Considered | Why not |
|-|-|
| A semaphore, with the timeout starting at admission | It needs 750 permits for replicas 25 ms away, and under 100 for large clusters. With two hung replicas, its waiters exceed 50 ms. |
| Counting the timeout in short timers | A timer's goroutine runs first, so it does not see the backlog of the poller. |
| Extending while the replica sends anything | A replica that is 100 ms away is never silent under load, so every query would take 100 ms. |
| Newest request first, with the strict timeout | The 3,000 clients would send 100,000 queries a second, and the refusals would take the processors. |

Two versions failed their own tests in virtual time:

- The window aimed at a third of what the round trip left of the timeout. At 20 ms it overshot while doubling, and one late response failed the whole backlog: 8,869 of 15,000 requests. Now it aims at
  10 ms of queueing, and a request that has waited in the backlog gives the replica that long again, up to 30 ms. On real processes, 1 to 9% of `unresolved` answers at 3,000 connections became 0.
- At its least size, the window took every latency for the round trip, including those of requests that a larger window had sent. It then stayed late.

## The wait for a full window

The wait of 0.5 s broke the bound of 50 ms whenever the replicas were the limit. I expected a short one to fail as "newest request first" would. It did not, probably
because the HTTP API now admits queries in turns, so that few reach the window at once. Each cell is one run on six leased cores of a busy host.

| `gateway-queries-120k` | 0.5 s | 15 ms for every unsent request | **10 ms if the window is full** |
|-|-|-|-|
| Validator, 3,000 connections: share of a node's rate; `unresolved` | 45%; 0% | 50%; 0.7% | 50%; 0.3% |
| Cluster, 3,000 connections | 49%; 0% | 50%; 0.4% | 60%; 0% |
| Recovery from a pause of the gateway; from an overload, in ms | 400; 1,200 | | 200; 600 |
| Replicas 20 and 25 ms away, `unresolved` (`gateway-conditions-120k`) | 3.0% | | 2.4% |
| `flood-gateway-400k`, `clusters`: lost duties; other queries `unresolved` | 0; 0% | 0; 0.4% | |

The middle rule also fails a query whose writer the host has delayed by 15 ms, so I kept the long wait for that. No rule helps while the gateway's own CPU is exhausted:
3,000 connections in a closed loop wait 3,000 divided by the rate, at a node too.

## Each change's gain

| Step, with TLS | Validator, 64 | Validator, 3,000 | Cluster, 64 | Cluster, 3,000 | The replicas' CPU per query for a validator, 64 and 3,000 |
|-|-|-|-|-|-|
| `9805b366` | 30% | 0.4% | 17% | 0% | 112 µs; all wasted |
| The timeout above; clusters on a pipeline; equal bodies decoded once | 36% | 60% | 49% | 62% | 98 µs; 61 µs |
| Batches, and a result decoded without reflection | 52% | 72% | 65% | 83% | 54 µs; 27 µs |

After the first step the gateway was not saturated. A replica serves one connection's requests in turn, and `net/http` spends 33 µs and a goroutine on each, so the replicas were the limit. These
prototypes each changed one thing in that build. They had no fallbacks, and each is a few lines, so none is in `experiments`.

| Without TLS, one validator | 64 connections | 3,000 connections | The replicas' CPU per query, at 64 |
|-|-|-|-|
| None | 40% | 60% | 96 µs |
| A hand-written parser of the response's header (10% of the profile) | 41% | 63% | 94 µs |
| Only the two replicas with the shortest queues | 53% | 59% | 79 µs |
| Two connections to each replica | 32% | 56% | 96 µs |
| The replica writes several responses at once | 46% | 49% | 70 µs |
| All four | 46% | 57% | 58 µs |
| **Batches instead** | 46% | 70% | 48 µs |

Asking two replicas first needs a hedge, and delays queries when one of those hangs. Batches match all four with one mechanism, and every query still goes to every replica. They cost a route,
`POST /v1/duties`, and a fallback for a replica or a proxy that refuses it. A single query is still a `GET`. On top of batches, at 64 connections:

| Variant | Rate | The replicas' CPU per query |
|-|-|-|
| As committed | 56%, 45% | 41, 38 µs |
| The writer does not yield before a write | 42%, 44% | 67, 71 µs |
| One unanswered batch at a time, which would cost distant replicas a round trip | 53%, 55% | 32, 37 µs |
| Only two replicas | 40% | 36 µs |

Sharing equal unsent queries was not built: a line of a batch costs a replica 2 µs.

| Share of the gateway's profile, one validator, 64 connections | First step | Batches |
|-|-|-|
| Serving HTTP, without the query | 43% | 52% |
| The query's goroutine; of that, `encoding/json`, since removed | 15% | 17%; 5% |
| Reading the replicas' responses | 21% | 6% |
| Writing requests | 9% | 10% |

**What stands in the way of more.** With 64 connections the rate is close to half of a node's, and some runs are below. A query takes the gateway 1.5 to 1.7 times a node's processor time, and the 64 queries move
in groups, so that each stage idles while another works. A batch then has about seven lines.

## The result

| Resolved a second | Validator, 64 | Validator, 3,000 | Cluster, 64 | Cluster, 3,000 |
|-|-|-|-|-|
| 120,000 validators | 28,500 (46%) | 24,800 (57%) | 26,500 (61%) | 24,900 (62%) |
| The same with TLS | 24,100 (52%) | 23,100 (72%) | 21,700 (65%) | 18,700 (83%) |
| 1,000,000 validators | 30,400 (64%) | | | 24,300 (69%) |

| Recovery under 10,000 queries a second, in ms | Pause of the gateway | Of one replica | Of two | Overload |
|-|-|-|-|-|
| Without TLS; with it | 200; 800 | 0; 0 | 0; 100 | 200; 400 |

The benchmark's definition changed twice on the way. Its open loop first caught up on all queries that an overload had delayed, which prolonged that overload; it now skips those that are 0.4 s overdue. And the recovery first
ended with the last bad 100 ms, which was often a stall of the host seconds later; it now ends where five good ones begin. At `9805b366`, under 6% of the answers were good in the 3 s after each fault.

In `gateway-conditions-120k`, with replicas 1, 20 and 25 ms away, 0.005% of the queries were `unresolved` instead of 99%. With one replica down, none were instead of 2.2%.

## Large answers

A large response delays those behind it, so each replica has three connections: for validators, for clusters, and for what is large. A batch leaves a line empty instead of answering over 64 duties. The gateway
remembers each selection's largest response, even one that came too late. From 12 KiB it uses the third connection at once, and from 128 KiB [a copy](gateway-queries.md). Nothing invalidates that table, because it
only selects a route.

`bench -cases '^flood-gateway-400k$' -phases clusters` has 1,000 connections that ask for 5,000 duties each, and 500 other queries a second.

| Build | Lost duties of 47,000 | The other queries, `unresolved` | Recovery |
|-|-|-|-|
| All on the pipelines | 6 to 13% | | |
| A selection gets a copy after a large resolved answer | 0, 0 | 88%, 88% | 3.8, 6.1 s |
| And at most 64 such queries at once; or 8 | 0; 1,090 | 87%; 18% | 8.2; 0.7 s |
| At most four unanswered ones at each replica, a first window of 8, and the length of late responses | 0 | 0% | 0.2 s |

The bounds on queries failed because a query that times out returns its permit while the replica still works on it. The first window of 256 requests was also 4 s of work for a replica.

## A token with many clusters

Each query for a validator carried its token's clusters. With 30,000, the replicas refused it, and formatting it took 60% of the gateway's time. From nine clusters on, the gateway now asks without a filter,
and counts the answers that name one of the token's clusters: 14,600 a second (55%) instead of 0. Every other case repeats the query with its filter, because only a replica knows whether a pending lookup can hide
the validator, and a tenant must not learn that a foreign one exists. So with over 10,000 clusters, a foreign validator is still `unresolved`, as is a whole slot.

I later raised a node's limits to 100,000 clusters and 8 MiB, with 40,000 validators and IDs of 66 bytes. Of 40 queries for a slot, 40 resolved with 10,000 clusters, 39 with 15,000 and 5 with 30,000,
whose median was 33 ms. That gains little, and lets any token send eight times as much, so it is not committed. Splitting the filter would transfer as much, and omit a validator that a reload moves
between two parts. A fix needs each row's cluster in the gateway's copy of a slot.

## The Go client

Its 1,250 concurrent queries took as long at a trivial handler as at a node, so `net/http` was the cost. While its 64 connections are busy, the waiting queries now share a batch. In `client-queries`, the last answer came after
21 and 24 ms at the median instead of 53 and 44, and after 59 and 61 ms in the worst of 20 rounds instead of 219 and 109. A gateway does not serve batches, so nothing changes there.

## Limits

- A replica that hangs is noticed anew by each query, so with two of them each query waits 31 ms. Refusing at once would also refuse the first queries after their return. Two that refuse connections now cost no wait.
- A new connection needs its handshakes within the first query's 30 ms. A node closes a connection after two idle minutes.
- Responses are matched by their order. A batch's count of lines is checked. A `not_assigned` answer does not name its validator, so a proxy that drops a response is not detected, but two would have to do the same.
- With 3,000 connections that prefer the largest clusters, 15% of the answers are `unresolved`, at 57% of a node's rate. The cause was not traced.
- The first query for a large cluster takes two round trips if it was in a batch.
