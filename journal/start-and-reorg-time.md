# The collective's start and reorg

## Problem

[The collective's table](collective-time.md) has a reorg at 3.6 times its limit and a start at 5.5 times, at the median of 200 nodes. Both should be within twice.

## Method

- **Virtual time:** the main job's 200 nodes and 16 upstreams in the deterministic simulator, with one validator per node, and four seeds. It gave 1,250 and 200 ms, where the
  separate machines gave 1,355 and 189. Its reorg includes about 38 ms until two upstreams' events have arrived. `TestMedianReorgOfTheCollectiveIsFasterThanOneUpstream` logs both times for half that size.
- **One node:** `go run ./bench -cases link-race -slots 32` has 64 reorgs per case, with three upstreams behind one link. It checks each answer.
- **A quarter of the collective:** `bench/collective/start-and-reorg.yaml`, with 50 processes on 6 cores of a busy machine.

Times are in ms.

## The start is bound by the upstreams' capacity

The wrong guess was that serial round trips decide. Each upstream of the main job serves 500 requests a second, which the printed limit ignores. So **one request of every node costs 25 ms**, or 75 with
600 replicas. Without that capacity, the same start took 715 instead of 1,250.

| Round | Requests that the evidence needs | Waits for |
|-|-|-|
| 1 | Genesis, spec and head of each upstream, and the lookup: 10 | Nothing |
| 2 | Two probes of each, the sync committee of each, attesters and proposers: 11 | A majority's spec for the epoch, a majority's heads for the clock, and the lookup for the sets |
| 3 | A proof of the chain from each, and two headers by root: 5 | The responses of round 2, which each proof must follow |
| 4 | Second proofs, for responses that arrived while the first was in flight | Round 3 |

Those 26 requests take 650 ms of the capacity. A node sent about twice as many before it was ready, mostly hedges. The printed limit's own 18 requests would take 450 ms before any latency, so twice its 247 ms is out of reach.

| Change, each alone | Median | Without the capacity | Requests in 3 s |
|-|-|-|-|
| None | 1,250 | 715 | 58 |
| A first root that another upstream's proof has made known needs no later proof | 1,215 | 665 | 57 |
| The sync committee's proof does not wait for an earlier one | 1,230 | 660 | 60 |
| No poll of the head while the clock waits for another upstream's first | 1,225 | 710 | 57 |
| The lookup shares a later proof, on top of the first and the third | 1,175 for 1,200 | 680 for 670 | 55 for 56 |
| All four | 1,130 | 625 | 57 |
| A proof for every buffered response at once | 1,220 | 630 | 63 |
| A success cancels its duplicates at that upstream | 1,230 | 735 | 57 |
| The lookup from all upstreams at once | 1,285 | 675 | 59 |
| And the first sets too | 1,310 | 675 | 60 |
| Hedges after 100 ms during a start | 1,325 | 690 | 63 |
| Hedges after at least 250 ms during a start; after 375 | 1,230; 1,260 | 835; 1,060 | 57; 50 |
| The next epoch and the finality wait for the sync committee | 1,255 | 710 | 58 |

Fewer hedges only exchange the queue for the latency's tail. On top of four of these changes (1,150; 635), a budget of one token gave 1,095 and 725. A hedge delay that doubles until a later request
has been answered gave 1,135 and 670.

With one upstream the start went from 960 to 840 without the capacity, and with two from 1,330 to 1,290 with it. With the load of 600 replicas it went from 3,150 to 2,830.

`experiments/startrequests/concurrent_proofs.patch` has the first two losing rows, on top of the commit that added the race. Six scripts of the core fail with it: a duplicate's answer is also a sample of a load
balancer's backends, and the proofs exceed their budgets.

Sharing the lookup's proof first applied to two upstreams too. The second is not asked for the sync committee, so its lookup then took a further round, and a fleet at upstreams that never reject
started in 13.8 s instead of 13.25. Both rules for proofs then needed three upstreams.

**All four changes were reverted**, and are in `experiments/startrequests/fewer_proofs.patch`. Every figure of a changed start on this page is of that patch.

- Sharing the lookup's proof [accepts another network's lookup](bugs/delayed-proof-accepts-another-networks-lookup.md).
- Without the poll, [a start at an old head takes 3 s longer](bugs/old-head-is-not-polled-at-a-start.md).
- Without the shared proof, the sync committee's own makes 13 genesis requests, where a script allows 12.
- The first change alone gives some processes a fifth round trip, and fails `TestStartTakesFourRoundTrips`.
- The patch also applies buffered inputs until none is ready. That alone gave 1,260 for 1,265 in `TestMedianReorgOfTheCollectiveIsFasterThanOneUpstream`, and the whole patch 1,150.

## The reorg: a race where it pays

A reorg has no serial request: the vote's events, and then one request. So only asking several upstreams at once helps. Its gain is at most the hedge delay, and its cost is two more responses on a link that may be shared.
The dispatcher compares the two from the observed latencies and the list's length, at 100 Mbit/s. That races up to about 3,000 validators here, and nothing at a constant or a short latency.

| Virtual time | Median; 90%; 99% | Without the capacity | Requests in 3 s |
|-|-|-|-|
| Before | 200; 425; 630 | Not measured | 10.5 |
| First version, for attesters and proposers | 160; 295; 430 | 115; 255; 420 | 13.1 |
| First version, for attesters | 135; 250; 480 | 105; 240; 445 | 11.9 |
| **Shipped** | **135; 255; 425** | **95; 200; 330** | 12.2 |
| With the load of 600 replicas: before; second version | 255; 525; 800 and 250; 405; 515 | | 10.2 and 12.6 |

**The first version failed with real processes.** It compared the medians with the 20th percentile, and paid from the hedge budget. With 400 validators it gave 142, 129 and 132, against 186, 157 and 168 before.
A trace showed that most reorgs reached only one or two upstreams. Hedges cancel the slow attempts, so the measured median is too low, and an upstream that loses a race earns no token.
The second version used the quartiles and no budget.

**The second version had two costs.** On a link of 10 Mbit/s, 2,000 validators took 733 and 747 instead of 582 and 529. So the cost now also follows the last response's own transfer time. At three saturated
upstreams that never reject, a fleet's p99 rose from 2.1 to 2.6 s. So an upstream whose upper quartile is over 1 s is not raced.

The shipped rule, in three runs beside the old binary. The limit is 52 plus the transfer.

| Validators, link | Transfer | Median before | After | 90% before | After | MB at 90%, before; after |
|-|-|-|-|-|-|-|
| 400, 100 Mbit/s | 5 | 185, 154, 173 | **82, 80, 106** | 343, 350, 411 | 178, 160, 183 | 0.11; 0.11 to 0.12 |
| 2,000, 100 Mbit/s | 40 | 164, 200, 212 | 163, 122, 134 | 409, 431, 421 | 311, 279, 267 | 0.52 to 0.53; 0.65 to 0.76 |
| 2,000, 10 Mbit/s | 410 | 548, 595, 602 | 535, 488, 551 | 827, 960, 976 | 798, 853, 853 | 0.75 to 0.76; 0.68 to 0.76 |

The quarter of the collective shows no clear gain at the reorg's median. Its 50 nodes need about 250 ms of its 6 cores for a reorg, so processors bound it.

| Quarter of the collective, one run each | Start: half; 90% | Reorg: half; 90% |
|-|-|-|
| Before | 1,471; 1,689 | 268; 433 |
| Before, again | 1,493; 1,914 | 174; 393 |
| The race and all four changes of the start | 1,345; 1,565 | 183; 286 |

## Costs

A raced reorg takes two more requests, and each cancelled one closes its connection. These are 256 processes at overloaded upstreams in virtual time, as the mean of three seeds, in seconds.
The first four rows are of the second version, which races more.

| Upstreams, capacity | Start, p99 | Reorg: median | p99 | Requests |
|-|-|-|-|-|
| 2, 100% | 12.77 → 12.78 | 1.55 → 1.63 | 3.15 → 3.13 | 10.4 → 10.5 |
| 2, 200% | 7.75 → 7.63 | 0.88 → 0.85 | 2.05 → 2.03 | 8.8 → 8.8 |
| 3, 100% | 10.37 → 10.53 | 0.92 → 0.90 | 2.18 → 2.25 | 13.2 → 11.9 |
| 3, 300% | 5.03 → 4.85 | 0.47 → 0.48 | 1.35 → **1.58** | 9.7 → 9.9 |
| 3, 100%, never rejecting | 13.03 → 13.18 | 0.85 → 0.87 | 2.08 → 2.15 | 13.9 → 14.1 |

`TestFleetStartsAndRefetchesWithoutRetryStorm` allows a start 13.125 s, and six seeds of the old code gave 12.55 to 13.10. One intermediate version failed it at 13.25, so any change of the draws can.

Steady state has no further request, because only a replaced root starts a race.

Each range has 600 seeds. The last column runs the old code on the held-out range with other jitter, which shows the spread.

| Total | From 1: before | Change | From 110000001: before | Change | Other jitter |
|-|-|-|-|-|-|
| Canonical firings | 2,913,689 | +337 | 2,816,260 | +124 | +395; -7,781 |
| Firings under another root | 85,767 | -182 | 83,038 | +210 | +40; +382 |
| Stale answers | 124,359 | +565 | 124,479 | +698 | +511; +173 |
| Firings before their slot | 2,216 | +2 | 3,052 | +66 | -271; -93 |
| Firings after their slot | 234 | +6 | 331 | +21 | +11; +13 |
| Failed seeds | 1 | 0 | 2 | -1 | +2; -1 |

No seed has a wrong answer, a repeat or a lost record. One held-out seed has all 21 late firings, and one has 106 of the early ones. The old code has them too, with 7 and 4 of 10 jitters.
One held-out seed also causes the -7,781 of the old code. It was not traced.

## A start at ten times the size

`BENCH_TRACE=1 go run ./bench -cases cold-1m-slow -slots 12` traced three starts of one node with 1,000,000 public keys, on two cores. They took 5.6 to 5.8 s, against a floor of 1.8.

| Phase of one start | Seconds | Bytes per validator |
|-|-|-|
| Parsing and sorting the list, before any request | 1.76 | |
| The lookup: 25 batches, up to nine at once, replayed in order | 2.7 | 101 up, 475 down |
| Building the registry, and the lookup's proof | 0.4 | |
| The attesters, beside the sync committee | 0.9 | 9 up per request, 260 down |

The node computes for 72% of that. In the collective, 600 nodes with 14.4 million seats download 10.6 GB, which takes 11.5 s at the measured 0.92 GB a second. The lookup is 65% of it. With three upstreams (`cold-three-400k-slow`), hedges added no bytes to the median of five starts, and 21% to the worst.

## What stands in the way

| Gap | Measurement | What could close it |
|-|-|-|
| A start at a limited capacity | 26 needed requests take 650 ms, and 1,950 with 600 replicas | Less evidence, or replicas that share one node's Beacon API |
| A start without that limit, 2.5 times | Three rounds, of which each needs two upstreams of three, not the fastest. The first alone ended after 190 to 540 ms in five traces. | Requests under a spec that has not won the vote. Not built: it cannot help at a limited capacity. |
| A reorg at a limited capacity | The queue adds 40 ms to the median, and the race barely helps with 600 replicas | More capacity |
| Processors, with 50 nodes on 4 cores | A small node's start takes about 130 ms of CPU with its `init`, and a reorg 30. In `perf`, the state machine has 12 to 15%, and the requests' goroutines 16%. | No single part |
| A large first start | The lookup's 475 bytes per validator | The attester response has both names too, but neither an exit epoch nor the inactive validators. |

## The stale answers were chance

On 600 further seeds from 130000001, the race, the start's changes and the paired backoff below changed 172,921 stale answers by +129, with a standard error of 800. They rose in 208 seeds and fell in 207.
Two other jitters of the old code gave -193 and +6. With `--replicas`, 300 seeds and without the start's changes, 7,735 changed by +8, and other jitter gave -341.

## A paired backoff, reverted

[A later change](row-votes.md#the-retries-of-a-failing-route) has bounded the rate in another way.

`TestFailingEndpointDoesNotHoldUpOtherTypes` [can fail by chance](bugs/epoch-start-restarts-the-backoff-of-errors.md), because independent delays do not bound the retry rate. In
`experiments/startrequests/paired_backoff.patch`, each pair of delays at the maximum adds up to it. That gave 100 to 111 requests in 500 runs, against a limit of 120, and no fault of it is known.

Without the start's changes, its draws fail other tests, which have almost no margin:

| Variant | Fails | The old code |
|-|-|-|
| The patch | `TestFleetStartsAndRefetchesWithoutRetryStorm`, with a reorg's p99 of 3.80 s for a limit of 3.75 | 3.30 to 3.70 s in eight seeds |
| With the repeated application of buffered inputs | `TestFleetStartsIfUpstreamsNeverReject`, with 17.55 s for 17.5 | Not measured |
| Pairs from one delay later | The plan `firing_waits_until_the_end_of_its_slot`, with 1 of 20 jitters | 1 of 20 too |
