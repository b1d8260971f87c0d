# What a gateway reads for replays and lists

With 1,000,000 validators, one cluster's replay took a gateway six to ten times a node's time per slot, because it fetched and counted every
cluster. The target was twice. All figures are from two cores of a shared host, with the replicas on its other cores and on loopback.

## The floor

A replica must read the slot from its store, which is a node's whole time: 6.1 to 8.1 ms. To send a whole slot it also encodes and writes 2 MB, and
needs 11 to 13 ms. So whole slots cannot be much under twice a node's time, and on a link of 1 Gbit/s three of them take 48 ms.

## Designs

| Design | One cluster, 1,000,000 validators, ms per slot | 10,000 streams, 100 to 200 slots behind, 120,000 validators, s |
|-|-|-|
| A node | 6.1 to 8.1 | 7.5, 8.8, 8.7 |
| Before | 32 to 43 | 13.3, 12.1, 11.4, 14.5 |
| Whole slots, with the [faster decoder and tally](gateway-votes.md), on both cores | 14 to 16 | |
| The same on one core, with a search for row references in each event | 22 to 25 | |
| Whole slots with every other change below ([patch](../experiments/replayreads/README.md)) | 16 to 23 | 10.1 |
| Each selection reads for itself (patch) | As the next row | 32 for only 300 streams, against 2.1 |
| **Only the first selection of a slot does** | 8.6 to 12 | 7.2, 10.4, 10.4 |

Those rows are from long-running replicas and a plain client. The benchmark `gateway-replay-1m`, which checks each duty, gave 13.8 ms against a node's 7.6
in its one run, over 24 slots.

| Profile of one cluster's replay | Before | Whole slots | Now |
|-|-|-|-|
| The gateway's processor time per slot, in ms, with its live work | 52 to 78 | 15 to 24 | 2.3 to 7 |
| Its largest parts | JSON 46%, tally 31% | Decoding 42%, reading lines 24%, tally 19% | Not profiled |
| One replica's | 13 to 15 | 12 to 18 | 8 to 9 |

I first expected whole slots to do, since they are exact by construction. They reached 2.2 times a node only with both cores, and a replay on both
delays the votes. They remain as the fallback, and for storms.

## Why a filter alone is wrong

A duty's outcome depends on other clusters' rows. A copied store shows only in a firing that two histories share, and a small cluster has none in most
slots. A validator that two replicas have in another cluster hides the third's row. A fork shows in the attestations. And the records of a type are
divided where replicas differ, which orders the events.

So the replica sends every event of the slot, with the selected rows and a digest of all. The gateway accepts that only if two replicas' events are all
votes, one per type, with equal digests, and no other history that it has received has different votes. It then applies the unchanged `RebuildSlot`,
with the digest as one more row. Anything else is read whole, as is the slot of a cursor, whose order matters. No rule of the
[model](../experiments/replicamodel/README.md) changes: the accepted histories decide the slot as the whole ones would.

`TestClusterReplayEqualsThatOfWholeSlotsInRandomHistories` compares the bytes of both paths and of an unfiltered replay, and of both paths after a cursor. Its
replicas have other clusters, roots, misses, late additions, copies, wipes and no digests. 4,000 seeds passed once, and 100 run with the tests.

| Mutant | Failing seeds of 300 |
|-|-|
| The cursor's slot is read for its clusters | 47 |
| A third history with other votes is ignored | 1 |
| No digest | 0. It changes only the order, and needs two faults in one type, so it has a test of its own. |
| A digest without the cluster keys | 0, and I found no case |

**While replicas disagree, the order within a slot depends on which two answer first**, as it did before. On real processes, with one replica that had
half of a cluster in another, six unfiltered replays of the old gateway had four orders, and six filtered ones of the new had three of those. All had
the same events, and the IDs of the live stream. Sorting such a slot would skip events if a later rebuild proves another order.

## Storms

The replay queue lets one stream work at a time, so each read that it waits for adds to the total.

| Change, in order | s |
|-|-|
| The first selection reads for itself, and the second the whole slot | 13.5, 12.1, 12.0: no gain, because each of 200 slots was read many times |
| A replica's slot event keeps the old decided slots | 10.9, 11.6 |
| Attester and aggregator records share one cluster index | 9.6. Each slot was still read 2.7 times for clusters and 2.7 times whole. |
| A stream with others waiting for its range reads whole slots at once | 7.2, 10.4, 10.4 |

The host's load moved these by 30%, which exceeds the last two gains. [Streams that resume beside a failed replica](bugs/resuming-streams-rebuild-their-slot.md) have their own entry.

| What is cached | What discards it |
|-|-|
| A decided slot, whole or for one selection | Eviction, a replica's reconnection (so every wipe or restore), a new chain. In the last eight slots, also any replica's slot event. |
| Its unknown order | A cursor inside it, unless the rebuild had waited for every responsive replica |
| An undecided slot | Any replica's slot event, and the next subscriber once it has been read |
| A waiting list or summary | Nothing: a caller joins only a request that has not been sent. |

## Lists, summaries and explanations

The size of a selection of clusters is unknown until it arrives. So a request starts in a class of eight with 1 MiB per response, and is repeated in a
class of one if it exceeds that. A count of clusters would not do, because one can hold a tenth of the validators. A request that changed its class in
place would keep a small one's permit while it waits.

A response's decoder holds a permit from one read to the next. Histories share one permit, and these three kinds another, which also waits for live
deliveries. Histories do not, because a rebuild's timeouts would then make slots `unconfirmed`. Those of the last eight slots need no permit.

| 1,000,000 validators, one run each | Before | Now |
|-|-|-|
| `/v1/upcoming` | 2.4 s, 43 entries `no_quorum` | 8 ms, none |
| One list; the peak memory that it adds | 1.7 s; 230 MiB | 1.8 s; 108 MiB |
| Eight lists at once; the peak memory | 10.6 s; 1,318 MiB | 4.0 s; 577 MiB |
| Four lists whose clients leave after 0.3 s: processor time in 5 s, with about 0.6 s of live work | 5.5 s | 1.8 s |
| An explanation of all validators | 2.4 s | 3.4 s |
| One merge of lists that differ in 1,000 validators; its allocations | 2.4 s; 789 MiB | 0.28 s; 110 MiB |
| Median and largest lag of ten firings, in ms: idle | 12, 20 | 26, 44 |
| Beside four loops of lists; of explanations; of whole replays | 14, 28; 30, 72; 55, 79 | 20, 43; 25, 53; 20, 34 |

The idle lags differ because the replicas shared their cores with other work, so compare each column with its own.

## Left open

- A stream that stalls inside a past slot keeps that slot's rows: up to 1.3 MB with 1,000,000 validators, by calculation. Another read could order
  them differently. Only the limit of subscribers bounds the sum.
- A rebuild outlasts its subscriber by up to four slots and 3 s, so that [short connections make progress](bugs/short-connections-never-get-a-slot.md).
- A replay is read whole while a replica with other votes is among the first two to answer.
- The simulated gateway reads only whole slots.
