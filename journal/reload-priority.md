# Reloads have the lowest priority

## Problem

At peak load with 2 s slots, an aggregation has 167 ms between its due time and its deadline, and its delivery to 10,000 streams takes about 100 ms of both
cores. A reload of 1,000,000 public keys takes 2.5 s of one core, and allocates about 300 MB. So there is no share of a core that it could have during a delivery.

All figures are from two cores of a virtual machine with 32, whose load average was 35 to 85. Times are in ms.

## Where the time went

A profile of 24 s of `reload-peak-1m`, in which requests, SIGHUP and polls change the list without a pause. It also requested the status 20 times a second.

| Work | Seconds of CPU, before | After |
|-|-|-|
| Parsing | 11.0 | 6.0, for half as many reloads |
| Building the registry | 4.7 | 2.4 |
| The collector, with assists | 8.9 | 7.6 |
| The status, apart from its JSON | 2.5 | 1.2, of which 1.1 lists the subscribers |
| The actor | 1.1, in steps of up to 239 ms | 0.5, in steps of up to 78 ms, which had to assist a collection |

**The floor** of lost duties is none, and that of a reload's duration is its CPU time divided by the share of the slot in which nothing is due.

## Decision

Work that grows with the list calls `pacing.Yield` after every 4,096 elements or 64 KiB. The gate, `eventlog.Log.WaitAtGate`, comes with the context.

1. It gives way to queries once per millisecond.
2. It waits while events are being delivered.
3. It waits from a *lead* before each due time until half of that lead after it. The lead is 20 µs per stream, so that a collection which the work has caused ends
   first, plus 0.1 µs per validator, in which the actor builds its batches again. It is at most a tenth of the slot, and near zero on a small node.

That covers the list's file or URL, the access file, the registry, the merge of added validators into the lookups and the sets, the store's lists, sets and key
tables, and a handover's comparisons. The same calls end the work at a cancellation. The start and the fetches after a reorg are not paced.

| Loop of reloads at peak load | Expired events, before | After | Query p99, before | After | Reload by request, before | After |
|-|-|-|-|-|-|-|
| 400,000 validators | 2,039 of 51,968 | 0 | 248 | 29 | 1,266 | 1,986 |
| 1,000,000 | 22,599 of 84,136 | 0 | 882 | 58 | 2,625 | 6,071 |
| The same under a profiler, with 14 slots | 36,196 of 117,609 | 0 | 927 | 40 | 2,857 | 4,409 |
| A gateway with TLS, and an access file of 7 MiB | 222 of 57,146 | 0 | 665 | 33 | 1,031 | 2,996 |
| Two handovers, 400,000; duties | 21,708 of 299,992 | 0 | | | | |

Each row is one run per side, directly after each other, except the profiled one. The gateway's row includes other changes to its queries. Without any reload, one run of the
old code at 1,000,000 let 1,059 events expire on this host. So did one slot before the handovers at 1,000,000, with 175 duties; the handovers themselves lost none.

**The gate's gain was not measured apart from the next table's.** Only its test shows it alone.

## Steps of the actor, and the status

| Step | Before | Now |
|-|-|-|
| Comparing a batch with the epoch's lock, after an addition or a reorg | A list of all permitted validators per slot: 56% of the actor's time | A search for the batch's rows: 6% |
| Whether moved attestations are fenced | That list in every step | The first fenced validator that has yet to attest |
| A batch without its excluded rows | Growing columns: a third of a batch after a reorg | One allocation |
| Comparing a new set or lookup with the list; merging an outdated lookup | In the actor | In the request's goroutine; the actor finds the result in a cache |
| A release's next list | Built after the idle instant | Built before it |
| An acceptance's list | Sorted and joined again | The added validators are merged in |
| The status: fenced and moved validators, the digest | Searches and a hash call per validator, again in each slot; at most 161 and 267 | Bitmaps and blocks, once per change; at most 62, with a p99 of 8 against 19 |

Each cache is keyed by immutable inputs: a set's comparison by the registry's token, a merge by the token of its base, a release's list by its base, and the status by the
registry, the epoch, the earlier attestations and the addresses of the fences' names. A reorg, a reload or a lookup replaces one of those.

Two smaller changes: a poll no longer parses the list that a reload has just applied, and the parser packs cluster IDs into blocks.

## What failed, and what was not built

- **A gateway compared its tokens with a filter of 400,000 clusters.** Formatting it took 3.4 s of 16 at normal priority, and replicas accept only 10,000. With the gate
  alone, 23,365 of 79,042 queries took over 50 ms. More than 10,000 clusters are now compared with the whole list, and 62 of 99,095 did.
- **A wrong guess:** the first gateway run blamed reloads for unconfirmed firings. Its queries had a scope of 30,000 clusters, which saturated the gateway by itself.
- A thread with `SCHED_IDLE` needs no calls in the loops. But a collection must stop that thread, so a busy host would stall every goroutine, and a library cannot add a processor.
- Parsing into the registry's columns would save 72 MB of a peak of 434 MiB, and would change `ValidatorLoader`.

## What is left

- **A renewal of the lookup** sorts the list in one step, which takes 320 to 480 ms at 1,000,000 public keys. It follows only an outvoted lookup or a corrected chain.
- Each slot's batches take 10 to 20 ms at that size, ahead of their due time. After a reorg, the step before the late firing took 40 ms, before the change of one allocation.
- With 10,000 streams, a status takes 50 to 130 ms, most of it for the subscribers.
- A state write no longer waits at the gate once [a reorg waits for it](bugs/stop-loses-a-reorg-behind-a-state-write.md), but finishes a wait that it has begun.
- No load that was tried starves a reload. At 400,000 validators, a removal took 0.5 s when idle, 0.9 s beside 3,000 closed-loop queries and 6.3 s beside 18,000 streams and 9,000 of those.
  A revocation waits for the reload in progress. With an access file of 100,000 clusters and 5,000 unfiltered streams with definitions, it took 9.3 s, against 2.6 s before. One run each.
