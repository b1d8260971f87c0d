# A gateway's queries: a fan-out, or a local copy

**Decision:** queries for a validator or a cluster go to the replicas, in [a cheaper fan-out](gateway-fan-out.md). Only large
answers have a local copy. The complete local copy is faster, but needs that fan-out too, and is in
[experiments/localcopy](../experiments/localcopy/README.md).

## The problem

At `9805b366`, a gateway on two cores resolved 16,600 queries a second with 64 connections, beside a node's 52,600, and 133
with 3,000. Its profile was 52% serving and 28% the replicas' answers. With 1,000,000 validators, a slot's answer has 8 MB,
which it transferred and decoded three times within 30 ms: 24 of 24 such queries were `unresolved`.

The floor is a node, because a gateway serves the same bytes. A local copy can approach it, because its cost per query beyond
serving falls with the number of waiting queries. A fan-out always writes three requests and reads up to three answers.

## The rule

A gateway may return an answer only if two distinct replicas have had it since the query arrived.
`experiments/replicamodel/query_test.go` searches all orders of transfers, confirmations and two changes (reorg, reload,
lease, restart). With three changes it had the same results, in 2.9 million states.

| A confirmation names | Result |
|-|-|
| The root only | Stale after a reload, and after a lease's end or a contradiction |
| Anything, but its request was sent before the query arrived, or only one replica sent it | Stale |
| A counter of the node's changes | Stale after a restart, and after a lease's end, which no step of the node counts |
| A counter, a nonce of the process, and one bit per lease | Correct. This is the local copy. |
| A hash of the answer that the replica has just computed | Correct. This is the `ETag` of large answers. |

The hash needs no invalidation. The list, lookups, contradictions, the range of slots and a token's scope are all inside the
replica's own evaluation, and `replicas.MergeSetResults` is unchanged, so the simulator's gateway still has the product's rule.
But one hash confirms only one type and slot, so 64 connections on 32 slots would share almost nothing. Hence the counter.

## The local copy

It has the list, verified by the digest of the status, and each slot's answer for all validators. A query that the last
confirmations cover joins the next round, which starts at the previous one's quorum or after 1 ms. So a query waits for one
round trip to a distant replica, not two. Every other query takes the fan-out, and makes one goroutine fill the copy.

All figures are from a shared host with a load average of 30 to 90 on 32 cores, so compare only within a row. The gateway has
two cores, 120,000 validators and Zipf-distributed keys, and the designs ran alternately. Each answer is checked.
Both sides have the same fan-out, first without its batches (`3b7f0e6d`) and then with them (`a9283f28`).

| Closed loop, percent of a node's resolved queries (`gateway-queries-120k`) | Fan-out without batches | With the copy | Fan-out | With the copy |
|-|-|-|-|-|
| A validator, 64 connections | 42, 42, 40, 41 | 45, 54, 50, 43 | 54, 48 | 58, 54 |
| A validator, 3,000 connections | 51, 55, 53, 55 | 80, 92, 78, 81 | 52, 56 | 55, 72 |
| A cluster, 64 connections | 44, 42, 48, 41 | 50, 61, 63, 57 | 52, 62 | 69, 72 |
| The three replicas' CPU in the first row, percent of a core | 175-249 | 64-81 | 130, 154 | 81, 88 |

| 10,000 queries a second (`gateway-conditions-120k`); two runs without batches, and one with them | Fan-out | With the copy |
|-|-|-|
| Steady: p99 in ms (a node's is 4 to 14) | 22, 6.4, 18 | 14, 5.1, 13 |
| Steady: the replicas' CPU, percent | 142, 223, 108 | 90, 175, 97 |
| Four reorgs in 10 s: p99 | 44, 41, 45 | 41, 63, 85 |
| Four reorgs: `unresolved`, percent | 3.2, 3.0, 3.5 | 3.7, 3.2, 4.0 |
| One replica killed: p99 | 18, 21, 17 | 15, 11, 6.8 |
| Round trips of 1, 20 and 25 ms: p99 | 108, 134, 37 | 46, 40, 30 |
| The same: `unresolved`, percent | 1.7, 1.2, 0 | 0.4, 0, 0 |
| The same: the replicas' CPU, percent | 123, 174, 163 | 64, 73, 52 |
| The gateway's peak RSS, MiB | 157, 154, 167 | 304, 275, 297 |
| The same with 1,000,000 validators, one run | 331 | 860 |

With 1,000,000 validators the host was too busy to compare latencies: a node's p99 was over 120 ms. The same holds for
`peak-gateway-400k`, in which the copy's p99 was 1.99 times the floor, and the fan-out's only run failed a check of its events.

**Why it lost:**

- It cannot replace the fan-out. On the old one, 88% of its answers through reorgs were `unresolved`, probably because each fill
  sent the whole load there, and the collapse then starved the fill. So its 450 lines and a node's route are purely additional.
- With batches, the fan-out alone reaches about half of a node's rate, although without a margin.
- It takes 130 MiB more with 120,000 validators, and 530 MiB more with 1,000,000.
- Through reorgs it has more `unresolved` answers in each run. A query whose round finds a new version needs a second round trip,
  which exceeds 50 ms at a distance of 25 ms.
- Its correctness rests on a version that must change with every input of every answer, now and after each later change of
  the core. The fan-out and the hash have no such obligation.

It is the design to take up if the replicas' CPU, distant replicas or the steady p99 become the limit.

## Large answers

| Each change, with 1,000,000 validators; 24 consecutive slots, one query each (`gateway-conditions-1m -phases sporadic`) | `unresolved` | p50 in ms (a node's) |
|-|-|-|
| Before | 24 | 37 (16) |
| Conditional requests, one decoding per hash, and the decoder of exact layouts | 24 | 32 (17) |
| And the next slot is fetched ahead | 1, the first; 2 in a later run | 25 (19); 21 (18) |

With 64 connections in a loop (`gateway-queries-1m -phases ^slot`), the gateway resolved none before, and 589 a second afterwards,
beside a node's 538. In that run none was `unresolved`, and in two earlier ones 7%. Its peak RSS fell from 536 to 336 MiB.

The first query misses its target. A node alone takes 16 to 19 ms to encode and send the set. The gateway has to receive and decode
that, and then takes as long again to send it. It could fetch every slot ahead, but then each gateway would pay for a query that
few clients send. The transfer outlives the query, so a repeated one resolves.

At most two requests to a replica can receive a large body. Further ones send `If-None-Match: *`, and wait for those. One
processor at most decodes, behind the runnable goroutines.

**Replicas of 0.4.0** send no tag. In front of three of them, small queries passed the benchmark's reorgs at 24,400 a second.
But a loop of 64 connections on whole slots of 120,000 validators resolved 3 a second, where the old gateway resolved 158.
These variants did not help. [One permit for each query did](bugs/gateway-starves-sets-without-tags.md).

| Beyond two transfers, a query | Resolved a second | The replicas' CPU, percent |
|-|-|-|
| Asks for the tag, and aborts the body | 4.3 | 184 |
| Fails at once | 0.7 | 26 |
| Waits 10 ms for a permit (chosen) | 2.9 | 24 |

## Wrong guesses

- "A copy makes a whole slot's query resolve." A client that asks once per slot never finds one. Only fetching ahead helped.
- "Sharing confirmations relieves the replicas." Only when queries wait. At 10,000 a second on a local network, a round has few
  queries, and the replicas' CPU falls by 10 to 37%.
- "A round's timeout of 30 ms measures the replicas." With 3,000 connections it measured the gateway's own run queue, and 38 to 91%
  of the answers were `unresolved`. The fan-out's pipeline solves that for both designs.
- A copy was first stored before its decoding. A corrupt one was then offered in `If-None-Match`, and another replica's 304 found
  nothing: a test failed in 16 of 400 runs. Now only decoded copies are stored.
