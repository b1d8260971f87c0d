# Mass starts and refetches

## Problem

After [the first overload rules](upstream-overload.md), 40,000 processes needed 2.3 times the capacity floor to start and
2.0 times to refetch after a reorg. The target is 1.5. The upstreams were saturated throughout, so the time was decided by
the requests that they *served*: 26.5 per process at the start where 14 are needed, and 6.8 after a reorg where 4 are. A
rejected request costs the simulated node nothing.

## Method

The virtual-time fleet of [probe-bursts.md](probe-bursts.md), with the capacity and queue length per process of
`scenarios/per-seat.yaml`, its start in slot 19 of an epoch, and its round trips between sites. The floors are 8.75 s and
2.5 s. A time is that of the last process to resolve both epochs, as the median of 6 to 18 seeds. Seeds differ by about 1 s at
the start and 0.6 s after a reorg, so small gains show better in the served requests. There are 625 processes unless stated.

The model predicted 12.3 s and 3.6 s. The first real run, of 4,750 processes, then took 12.5 s and 3.8 s.

| | Start, s | Sent / served | Reorg, s | Sent / served |
|-|-|-|-|-|
| Before | 19.4 | 52 / 26.5 | 5.5 | 13.0 / 6.8 |
| After | 11.8 | 36 / 16.2 | 3.4 | 10.6 / 4.6 |

## What each change gains

The first six rows remove one change from a version that had all six: 13.1 s and 16.9 served at the start, 3.6 s and 4.7
after a reorg.

| Change | Start without it | Reorg without it |
|-|-|-|
| Open the stream before the first spec request. An identity that is read during a connection need not be read again for sync duties. | 14.9 s, 20.0 | |
| A sync committee also serves the next epoch of its period | 13.2 s, 17.9 | |
| In a fetch burst, no probe before the next head is due | 13.4 s, 18.6 | 4.0 s, 5.4 |
| In a fetch burst, routine health requests wait | 12.6 s, 17.5 | 4.0 s, 5.6 |
| Hedges are delayed per upstream and for as long as it had been rejecting, not for 8 to 12 s | 12.8 s, 16.6 | 5.0 s, 4.7 |
| Spec requests stay hedged after a 429 | 13.1 s, 17.0. It gains 0.3 s with the next row. | |
| That delay ends after at most 4 s, and `Retry-After` replaces exponential backoff | 13.1 s against 12.3 s. The first alone gives most of it. | |
| Detect a queue from latency (below) | No change: these upstreams reject | |
| Request the next epoch once the current one has gone 700 ms without a rejection (1,250 processes) | No change | 3.8 s against 3.5 s |

Unrelated fixes to the votes, which landed meanwhile, probably account for the step from 12.3 s to 11.8 s: they came with one
probe fewer per process.

The fourth and fifth changes cost a little at the start, and were kept for the reorg. A process cannot wait for a 429 after a reorg,
because the burst is over in 3 s. It assumes that every other client has seen the same reorg. That assumption delays only
routine requests, so an idle upstream still gets every urgent hedge.

Opening the stream first introduced a defect that seed 1463 found. Events that arrived before the upstream's identity were
dropped, so a reorg in that interval was lost, and probes of endpoints that lagged behind verified the old root. They are now
kept and applied once the chain is known.

## A queue that never rejects

A local run of 40 processes, meant only to look at the logs, had 518 violations. Its capacity was scaled down but its queue
was not, so the queue held 32 s of requests and no 429 was ever sent. Hedges filled it until a probe took longer than the
lease that it was to renew. Every root was then unverified, which made every probe urgent. The hedge budget refills faster
than this capacity, so nothing ended it. All earlier rules depended on a rejection, and real servers need not send one.

With an unbounded queue and 250 processes; each row includes those above it:

| Change | Start, s | Served | Reorg, s | Served |
|-|-|-|-|-|
| None | Never, in 40 s | | 13.8 | 20.8 |
| Four consecutive responses of 1 s or more mean a queue: hedges wait for it, routine requests yield | 22.4 | 33.5 | 4.6 | 7.0 |
| The first answer cancels later probes and health requests, which normally stay for their newer information | 18.3 | 27.2 | 3.4 | 5.3 |
| An unanswered hedge counts as a sample, so one hedged request is enough | 14.0 | 21.4 | 3.2 | 5.0 |
| Wait for the queue's delay once, not twice, and for at most 2 s | 13.5 | 20.5 | 3.2 | 5.0 |

The local run then had no violation. On an idle upstream 7% of responses take 1 s, so about one response in 40,000 is a
false detection, and the next fast response ends it. Responses that span a pause of the process are not counted. With 625
processes and all changes the times are 13.1 s and 3.1 s, and a lease lapses again during the start in about 2% of them.

## Tried and dropped

| Change | Result |
|-|-|
| Keep genesis or spec if only the other was rejected | Start 11.8 s against 12.3 s. It would join an identity from two attempts, which the safety rules for another chain do not expect. |
| No probe while the same upstream is asked for the same attesters; none of the newer boundary before the current epoch | 0.6 fewer served, 0.1 s |
| Hold the next epoch back for the first 8 s of an overload | Median of the current epoch 0.4 s earlier, last process 17.1 s |
| Jitter of 20% or 100% on `Retry-After`, or more for the next epoch | Within the spread |
| Hedges delayed by 0.6 s or 2 s, not 1 s | Within the spread |
| After a reorg, one 429 delays the hedges to all upstreams | 8.4 sent against 10.5, but 4.0 s against 3.8 s. One failing upstream would also slow the others. |
| A 429 cancels the hedges in flight | 3.7 s against 3.8 s, 11.8 sent |
| Hedges resume after 1.6 s or 1 s, not 2 s | 3.5 s and 4.4 s against 3.6 s; 11.8 and 13.6 sent |
| Request the next epoch 2 s after a reorg in any case | As good as the 700 ms rule here, but it would give up the order in any longer overload |

Wrong guess: that the routine load had to fall. It is unchanged at 49 requests per process and epoch. It only had to yield.

## Runs on separate machines

Every run is listed. All have 8 cores per machine, 1,250 processes per upstream and seed 1. Times from the logs cover every
process, but at the start only the current epoch. The first run had two upstreams per machine, and the second a 40 s warmup.

| Processes, commit | Start: sampled / p50 / last, s | Reorg: sampled / p50 / p99 / last, s | Requests per process | Violations |
|-|-|-|-|-|
| 40,000, `ba6fc50` before a rebase | 62 | 12.1 | | 71, from [packet loss](upstream-connections.md) |
| 40,000, `083e808` | 17.2, with a floor of 7.5 | 4.9 | 55 and 14 | 16, all on one machine that stalled for 618 ms |
| 5,000, `751b5a5` | 10.5 / 7.9 / 12.5 | 2.7 / 2.3 / 3.2 / 3.8 | 39 and 11 | 5,128, all from one aborted shard |
| 5,000, `a9a3e6f` before a rebase | 10.6 / 7.5 / 12.6 | 2.8 / 2.4 / 3.2 / 3.7 | 38 and 11 | 0 |
| 40,000, `09579e0` | 12.2 / 8.5 / 12.9 | 3.85 / 2.5 / 3.5 / 4.4 | 40 and 12 | 0 |
| 5,000, `4514e7f` | 11.0 / 8.5 / 12.3 | 2.8 / 2.4 / 3.1 / 3.6 | 39 and 10 | 0 |
| 40,000, `561ab00` | 11.4 / 8.6 / 12.5 | 2.8 / 2.4 / 3.0 / 3.3 | 39 and 9 | 0 |

- The shard aborted because the simulator killed a daemon with SIGUSR1. It allowed 250 ms for the signal handler from before
  the fork, and 250 forks at once take up to 1.8 s. The delay now starts after the fork, and host offsets wait 2 s.
- Sampling underestimates: at 250 queries per second it missed the last second of the reorg. Hence the logs.
- For the run of `09579e0`, 192 machines were started. Eight were left out before it began: four that the network reported as
  unresponsive, and four more to keep the sites equal, of which two had much steal time. Operator machines opened a
  connection to their upstreams every few seconds until the launch, because this network delays the first packet to an idle peer.
- In that run 183 processes needed more than 3.75 s after the reorg. 166 of them used one upstream machine, which had 11,347
  TCP retransmission timeouts during the run; the median machine had 5. The other 17 alone would still miss the target.

## Limits of that version

[Hedges at the end of an overload](hedge-recovery.md) replaces the hedge delays above, and continues from here.

- The queue is empty after about 10.3 s and 2.9 s. The rest is the latency of the last requests, whose maximum grows with
  the fleet: the floor counts no latency at all.
- A start in slot 12 has a floor of 7.5 s, since the next epoch is not yet required. Most processes prefetch it anyway, and
  the current epoch takes 11.6 s, or 1.55 times the floor. It took 18.6 s before.
- At the start the order holds within each process, but only weakly across the fleet (medians of 7.3 s and 8.0 s). The four
  dependent stages spread the processes over more time than one stage takes.
