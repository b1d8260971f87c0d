# Upstream overload

## Problem

After a mass start or a deep reorg, all processes need the upstreams at once. A full queue answers 429, and the requests
in it look slow, so they are hedged. The hedge budget is per process and never ran out. In the virtual-time fleet of
[probe-bursts.md](probe-bursts.md), a start cost about 90 requests per process where 12 are needed.

## Options

Two upstreams of 200 requests/s, 2 s slots, three seeds. Times are those of the last of 250 processes. Capacity alone
allows 7.5 s for the start (current epoch) and 2.5 s for the reorg (both epochs). Requests are per process and include
rejected and routine ones. Each row includes those above it.

| Change | Start, s | Requests | Reorg, s | Requests |
|-|-|-|-|-|
| None | 20.6-24.2 | 82-93 | 5.0-7.0 | 24-30 |
| Random probe lead | 23.5-25.1 | 93-97 | 6.9-7.3 | 30-34 |
| Await head events for 100 ms after a `chain_reorg` | 23.5-25.1 | 93-97 | 4.8-6.7 | 19-25 |
| Checks of a confirmed clock are not hedged, and pause after a 429 | 15.1-19.1 | 57-59 | 4.3-4.6 | 17-19 |
| Hedges wait 1 s longer after a 429 | 11.7-14.0 | 35-40 | 4.2-5.2 | 12-13 |
| With later safety fixes, which include rereading the chain's identity for sync duties | 14.3-16.8 | 48-52 | 4.9-5.3 | 13-14 |

- A `chain_reorg` put every root in doubt, and probes left before the head event in the same packet was read: six
  probes per process, ahead of the duty requests in the queue. A fixed wait of 100 ms failed the test that bounds how
  long one dissenting upstream leaves a root unverified. A fixed 25 ms passed, but is shorter than the 40 ms to an
  upstream in another site. The wait is now each upstream's own probe latency, between those values.
- The largest part of a start was not duties. It was the clock's eight checks per slot and upstream, all hedged.
- Duties that are due soonest come first because each process asks for the next epoch only after the current one. The
  medians are 1.4 s for the current epoch and 2.6 s for the next. Within an epoch no order is possible: a process does not
  know its slots until it has the answer.

Tried and dropped:

| Change | Result |
|-|-|
| No early probes while overloaded | 2 to 4 requests fewer, times within the spread of the seeds |
| Hedge the spec request after a 429 | Start 11.4-14.3 s against 11.2-13.3 s, eight seeds |
| On top of that, no exponential backoff after a 429 | 11.4-12.8 s |
| Hold a sync committee set for 16 s, not 4 s, before asking another upstream | 15.3-18.4 s against 14.3-16.8 s |

## After these changes

The last process was 1.3 to 2.2 times later than capacity allows. Routine probes and health requests use about half of
this capacity at 2 s slots, a rejected request waits 1 to 1.5 s for `Retry-After`, and a start has four dependent
stages. Where the queue dominates the latency (12 s slots, 50 requests/s per upstream), a reorg takes 12.9-13.3 s against
10 s. [Mass starts and refetches](fleet-resolve.md) continues from here.
