# Batches and hedges

## Problem

Upstream latency is log-normal with median 150 ms and p99 3 s. After a reorg, fresh duties should arrive within 1 s at
p99, with at most 2 requests per fetch, and every operator refetches at the same instant.

## Method

`go test ./fetch -v -fetches 20000 -bench . -timeout 30m` in `experiments/`. The production client calls the simulated
node in virtual time: 100 rounds of 200 simultaneous fetches per policy, with the duty count of each result checked.
The experiment's own fetcher applies the schedule, without the core's hedge budget and backoff. Transfer and decoding
take no virtual time, so add about 65 ms for 40,000 validators. Repeating one policy gave a p99 of 628, 641 and 645 ms.

The simulator favours hedging in two ways: latencies are independent, and a request that is cancelled in the queue costs
nothing. Neither need hold on a real node, so the request count matters more than these latencies suggest.

## One request or batches

Batches are sent concurrently and hedged separately. Times are in ms.

| Batches | No hedge: p50 / p99 | Hedges at 200, 400, 800: p50 / p99 / requests | 40,000 duties, no added latency |
|-|-|-|-|
| **1** | 152 / 2,844 | 152 / 645 / 1.51 | 61-68 |
| 2 | 301 / 3,915 | 244 / 710 / 3.01 | 45-48 |
| 4 | 539 / 5,539 | 316 / 807 / 6.01 | 47-49 |
| 10 | 1,025 / 7,758 | 431 / 904 / 15.04 | 49-51 |

The last column is real time over loopback, with client and node in one process (GOMAXPROCS=2, shared 32-vCPU AMD EPYC
VM under other load, three runs). Two batches save about 20 ms there, by decoding on both cores, and cost 92 ms at the
median once the upstream has latency. A reorg between batches also invalidates all of them.

The client sends one request, and splits only above 4 MiB of IDs or after a 413. Those batches are sequential, which
bounds memory. The cost is that a lookup of 400,000 public keys pays the upstream's latency ten times.

## Hedge schedules

p99 in ms / requests per fetch, by the upstream's capacity. Serving 200 requests takes 200, 667 and 2,000 ms at the three
limited capacities.

| Hedges at (ms) | Unlimited | 1,000/s | 300/s | 100/s |
|-|-|-|-|-|
| none | 2,844 / 1.00 | 2,854 / 1.00 | 2,891 / 1.00 | 3,591 / 1.00 |
| 0 | 810 / 2.00 | 771 / 2.00 | 1,108 / 2.00 | 2,432 / 2.00 |
| 200 | 852 / 1.41 | 861 / 1.45 | 1,086 / 1.79 | 2,345 / 1.93 |
| 1000 | 1,358 / 1.07 | 1,337 / 1.07 | 1,390 / 1.09 | 2,342 / 1.55 |
| 200, 400 | 628 / 1.51 | 620 / 1.55 | 908 / 2.32 | 2,268 / 2.77 |
| 100, 200, 400 | 478 / 1.91 | 481 / 2.14 | 880 / 3.24 | 2,253 / 3.74 |
| 200, 400, 800 (core, small requests) | 641 / 1.51 | 631 / 1.55 | 878 / 2.37 | 2,247 / 3.41 |
| 280, 560, 1120 (core, 40,000 validators) | 717 / 1.36 | 722 / 1.38 | 908 / 2.02 | 2,254 / 3.15 |
| 300, 400, 500 | 602 / 1.47 | 608 / 1.49 | 865 / 2.60 | 2,233 / 3.51 |
| 500, 600, 700 | 781 / 1.28 | 776 / 1.29 | 872 / 1.85 | 2,234 / 3.22 |

- The first hedge gives most of the gain: 2,844 to 852 ms for 0.41 requests. The second gives 224 ms for 0.10. A third
  at 800 ms makes no difference at p99 without a queue.
- A single hedge near the 95th percentile (1,000 ms is p93) is cheap, but cannot reach 1 s.
- The core's schedules meet both targets at 1,000 requests/s and above. At 300/s they exceed 2 requests, because time
  in the queue looks like a slow response.
- Late, closely spaced hedges (500, 600, 700) are the only schedule that meets both targets at 300/s. They cost 64 to
  140 ms of p99 on an idle upstream, and do nothing for a request that is needed within 500 ms.
- At 100/s no schedule can reach 1 s, and three hedges triple the requests. Only more capacity helps.
