# The request controller

## Problem

The overload rules of 0.1.0 ([upstream-overload.md](upstream-overload.md), [hedge-recovery.md](hedge-recovery.md)) were
fitted to one scenario: one constant was that scenario's drain time. At a constant latency of 900 ms they sent four requests
per set, and a shared fallback received more routine requests than it could serve.

## Method

The fleet of [one-plan-for-seeds.md](one-plan-for-seeds.md): 256 processes and two upstreams in virtual time. Times are the
p99 in seconds until a process answers under the canonical roots.

## Forms

All forms hedge at 1.25 times the upstream's median latency, from a budget that a success fills by half a token. Each row
is one change to the first, as the mean of six seeds. "Queue" is an upstream that never rejects.

| Form | 100%: start | Reorg, this / next epoch | Queue: start | Reorg, this / next epoch | Unlimited: start |
|-|-|-|-|-|-|
| Loss-based: a rejection halves the concurrency limit and takes a token; 4 initial tokens | 10.94 | 3.32 / 3.75 | 18.73 | 3.18 / 4.33 | 1.68 |
| Delay-based in addition: a timeout counts as a rejection | 10.82 | 3.32 / 3.91 | 18.16 | 3.12 / 4.11 | 1.68 |
| Delay-based in addition: two slow responses in a row raise the hedge delay at once | 10.91 | 3.17 / 3.81 | 18.52 | 2.90 / 4.27 | 1.67 |
| A rejection takes no token | 10.74 | 3.23 / 3.68 | 18.73 | 3.18 / 4.33 | 1.68 |
| Budget only: no token for a rejection, and no concurrency limit | 11.25 | 3.27 / 3.73 | 18.73 | 3.18 / 4.33 | 1.68 |
| 2 initial tokens | 10.65 | 3.41 / 3.93 | 16.56 | 2.96 / 3.93 | 1.90 |
| No token for a rejection, and unneeded probes are cancelled | 10.65 | 3.26 / 3.76 | 16.57 | 2.93 / 4.04 | 1.75 |
| **The same with 3 initial tokens** | 10.70 | 3.23 / 3.73 | 15.83 | 2.65 / 4.00 | 1.87 |

The delay-based forms gain no more than the seeds' spread, so the loss-based one was kept. Each losing form differs from
`dispatch/controller.go` by one line, so none is kept under `experiments/`.

Wrong guess: that the controller decides the result. The first version was 10 to 20% slower than 0.1.0 (start 11.65, reorg
3.60), and the gap closed through what is requested: one genesis request per proof, no second lookup while the first awaits its
proof, 50 ms instead of 20 for a reorg's events before a probe, and the next epoch's set only after the current one's. These four
were measured only together (10.50, 3.30). The last one moved the median of the current epoch from 2.05 to 1.60.

## Against 0.1.0

The median of three seeds, as 0.1.0 → now.

| Capacity, latency | Start: p99 | Requests | Reorg: p99, this epoch | Next epoch | Requests |
|-|-|-|-|-|-|
| Unlimited | 1.75 → 1.60 | 35 → 38 | 0.85 → 0.60 | 1.05 → 0.90 | 6.4 → 7.1 |
| 50% | 20.70 → 20.70 | 47 → 45 | 6.00 → 5.80 | 6.15 → 6.00 | 13.1 → 10.9 |
| 80% | 12.60 → **13.40** | 37 → 42 | 3.80 → **3.95** | 4.35 → 4.00 | 10.7 → 10.3 |
| 100% | 10.60 → 10.95 | 34 → 40 | 2.95 → 3.35 | 3.10 → 3.55 | 8.9 → 9.9 |
| 200% | 6.95 → 6.40 | 37 → 34 | 2.20 → 2.15 | 2.55 → 2.40 | 9.4 → 8.5 |
| 100%, constant 10 ms | 10.85 → 10.65 | 42 → 45 | 2.80 → **2.85** | 2.90 → 2.90 | 9.6 → 11.6 |
| 100%, constant 100 ms | 10.95 → 10.25 | 38 → 42 | 2.75 → **2.80** | 3.10 → 2.95 | 9.3 → 10.9 |
| 100%, constant 900 ms | 16.25 → 12.50 | 71 → 34 | 6.50 → 3.95 | 7.10 → 4.90 | 31.2 → 7.2 |
| 100%, constant 3 s | 29.00 → 25.55 | 85 → 35 | 11.05 → **12.10** | 13.60 → 12.25 | 24.7 → 6.8 |

Bold times miss the target, which is no slower than 0.1.0, or at most 20% slower at 100% with the usual latency.

The next epoch's request waits for the current epoch's set for at most 2 s. Without that limit the current epoch gains
(3.25 at 100%, 10.10 at a constant 3 s), but the next one takes 3.75 to 3.80, over 20% more than in 0.1.0.

## A lossy upstream

With 2,000 processes on 8 upstreams, one of which loses 5% of its packets, 99% have both epochs 3.55 s after a reorg. The last has
them after 5.45 s; under the fitted rules of 0.1.0 it was 3.15 to 3.45 s. The last one has spent its hedges and waits for a timeout.
A budget of 8 tokens that a success refills by 1 gave 4.05 s, a timeout of twice the median 4.95 s, and no priority for the current
epoch 4.95 s with a fifth more requests. None reached the old figure, so none was kept. In the released code the last
process takes 4.0 s for the current epoch and 4.6 s for the next. The test holds the 99th percentile to the old bound of 3.75 s, and the
last process to 4.5 and 6.75 s.
