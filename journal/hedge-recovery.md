# Hedges at the end of an overload

## Problem

After [the earlier changes](fleet-resolve.md), the last of 40,000 processes resolved a reorg in 4.4 s, against a limit of 3.75 s.
That run's logs show three parts:

| Part | Evidence |
|-|-|
| Capacity, until about 2.85 s | 55,000 sets per second arrived, of a capacity of 64,000. The rest went to duplicates. |
| The latency tail | Then arrivals fell only by a factor of 2.6 per 200 ms. Even the groups of 1,250 processes on sound machines ended at 3.3 to 3.8 s. |
| Packet loss | The two groups that shared one lossy upstream had medians 0.4 s later, and 166 of the 183 late processes |

All four requests are needed: proposers and attesters of two epochs, none of which can be derived from another.

The last rejection came after about 1.2 s, but hedges stayed delayed for 2 s from each rejection's *arrival*. A rejection has the
same latency tail as any response. So hedges were suppressed exactly when the queue had emptied.

## Method

The virtual-time fleet now has any number of upstreams, connection pools, handshakes, cancellations that take time to arrive, and
packet loss with Linux's retransmission timeouts. Below, one upstream loses 5% of its packets. Runs of 40,000 state machines used a
heap as the event queue. Times are those of the last process, in steps of 50 ms.

Policies were first searched in a throwaway model of only the four fetches, with an evolution strategy. With the old rules it gave the real
run's percentiles to 0.02 s at p50, but was 0.3 s early at p99. Its best policy needed 3.2 s, by knowing when the overload ends. That is about
the limit for this latency: the queue empties at 2.7 s, and ten thousand requests are then still in transit.

| 40,000 processes, four seeds | Reorg, s | Sent / served | Start, s | Sent / served |
|-|-|-|-|-|
| Before | 3.90, 3.90, 4.15, 4.40 | 10.8 / 4.55 | 12.50, 12.70, 12.75, 12.90 | 37 / 15.8 |
| After | 3.30, 3.35, 3.40, 3.55 | 8.7 / 4.33 | 11.95, 12.10, 12.10, 12.65 | 37 / 15.7 |

## What each rule gains

Each row removes one rule. There are 5,000 processes and eight seeds: the median of the last process's time, and the processes per
40,000 that need more than 3.225 s or 12.25 s.

| Without | Reorg, s | Late | Sent | Start, s | Late |
|-|-|-|-|-|-|
| Nothing | 3.3 | 7 | 9.2 | 11.9 | 1 |
| Catching up: hedges every 100 ms, up to 8 attempts | 3.55 | 82 | 9.0 | 11.7 | 1 |
| Dating the overload from the reorg, not from the first rejected request | 3.45 | 63 | 9.0 | | |
| Counting the jitter on `Retry-After` from the send time | 3.4 | 24 | 9.4 | 11.8 | 3 |
| A first rejection postpones the hedges to all upstreams | 3.3 | 11 | 11.3 | 11.9 | 2 |
| Gradual resumption, replaced by one instant 400 ms before the expected end | 3.2 | 4 | 10.6 | | |
| A fast response ends the expected overload | 3.3 | 12 | 9.2 | 12.1 | 5 |
| A slow response prolongs an old overload | | | | 12.35 | 10 |
| No jitter on a rejected identity request | | | | 11.9 | 4 |
| First probes wait for the sync committee (below) | | | | 12.3 | 8 |

Two rules only save requests here, and were kept for weaker upstreams. With one of eight upstreams at 71% of its capacity and 10% loss,
an earlier version that resumed hedges at one instant filled that queue again. The second wave of rejections then blocked first
attempts for a second: 4.1 to 4.45 s. Sharing the first rejection gained 0.2 s at p99.9 in the search model's version of that case.
It happens once per overload, and a fast response undoes it, so an upstream that keeps rejecting does not slow the others.

## The first sync committee

A sync committee names no chain. At a start it was accepted on the strength of the identity that had just been read, and two seeds
switched the address in between. Reading the identity again is correct, but costs two requests: 13.35 s.

A later response that names a root from an identified event stream proves as much. With one probe for that, the start takes 12.3 s.
If the first probes wait for the sync committee, they are that probe, and the fix costs no request. Making the next epoch's attester
request wait instead gained about half as much. An upstream that is not overloaded is simply asked for its identity.

A first version requested the probe by marking the root for a recheck. A head event satisfied that mark, so 0.5% of the processes
waited 4 s for the fallback.

## Tried and dropped

| Change | Result |
|-|-|
| Hedge delay from the remaining jobs, attempts in flight and last latency (20 searched weights) | 3.65 s in the search model, against 3.4 s for a pause from the send time |
| Resuming all hedges 1.7 s or 2.0 s after the rejection | 4.2 s or 3.3 s: a cliff |
| Catching up on the normal doubling schedule, dated from the first attempt | 3.6 to 3.9 s with 10,000 processes. The fifth hedge comes too late. |
| Requesting the next epoch after 350 or 500 ms, not 700 | No gain at the end; the current epoch's median is 0.15 s later |
| First hedge after a reorg at 400 ms | No gain at the end; that median is 0.13 s earlier. It slows the refetch from an idle upstream. |
| Keeping the served half of an identity request | 0.3 fewer served, no gain at the end |
| Longer throttles for duty requests late in a start | No gain |

Wrong guess: that evidence of recovery would cut the tail after a reorg. The late process has one request left, so it gets no evidence.
A process that needed 4.6 s was the model's defect: its stream reordered retransmitted events.

## On real machines

[Both runs are listed](fleet-resolve.md#runs-on-separate-machines) with the earlier ones. A rehearsal of 5,000 processes took 3.6 s, too close
to the limit for eight times as many. In the model, such late processes had met their first rejection late, so the overload is now dated from the
reorg. The one run of 40,000 then took 3.33 s, and its slowest group of 1,250 processes was 0.3 s behind the fastest.

A burst of 4,000 connections per machine before the launch showed no loss, so all 192 machines were used. The network stayed better than in the
previous run: at most 9 retransmission timeouts per machine, against 11,347. Part of the gain from 4.4 s is therefore the network's,
and only the model shows the new rules under loss. Without its lossy upstream, the previous run still had 17 late processes.
Log times are not corrected for the machines' clock offsets, of at most 41 ms.

## Costs and limits

- In the real runs the current epoch's median after the reorg rose from 1.2 s to 1.6 s, and the duties that lost their quorum during the
  refetch from 386 to 485. Fewer early hedges reach a second upstream. In the model, a first hedge at 400 ms or no sharing of the first rejection
  recovers about 0.1 s each.
- In the model that median is later too: 1.35 s against 1.26 s after a reorg, and 7.6 s against 7.3 s at the start. With upstreams that never
  reject, the start's is 11.1 s against 9.3 s, and its end is unchanged.
- The expected 2.7 s fits this scenario. No header says how long an overload lasts. At other capacities (5,000 processes, no loss):

  | Capacity | Floor, s | Before, s | After, s |
  |-|-|-|-|
  | 0.5 × | 5.0 | 7.75-8.2 | 6.9-7.1 |
  | 0.8 × | 3.1 | 4.8-5.25 | **5.0-5.85** |
  | 1.5 × | 1.7 | 3.45-3.8 | 3.05-3.25 |
  | 50 ×, no rejection, 2,500 processes | | 1.45-1.8 | 1.55-1.7 |

  At 0.8 × the hedges catch up while the queue is still full. Its p99 is unchanged, at 4.0 s.
- A start in the first half of an epoch takes 11.3 to 12.0 s with 5,000 processes, 1.5 to 1.6 times its lower floor of 7.5 s.
