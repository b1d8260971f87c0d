# One event log, with a cursor per subscriber

## Problem

Every subscriber must receive every slot once, however slow it is, and no subscriber may delay firing. A bounded queue
per subscriber must drop events, evict the subscriber or block the publisher ([prior art](prior-art.md)), and an
unbounded one grows. So queues were not built, except as the model in `TestCursorMatchesUnboundedQueue`.

The log is an immutable snapshot behind an atomic pointer, and a subscriber is a position in it. The actor takes no lock
that a reader holds while reading or writing. Slot events are generated from the chain spec, old duty events come from
the store, and status is computed at delivery. That part worked as first written. The work went into who runs when,
because the Go scheduler has no priorities.

## Method

A real `dutyd` process with `GOMAXPROCS=2`, 40,000 validators in 10,000 clusters, 2 s slots, a proposal in each slot,
and clients on loopback. The benchmarks are in `internal/httpapi/integration` at commit b8af487; `make bench` has replaced
them. Each variant is an edit of one or two lines.

The host was a 32-vCPU AMD EPYC VM **shared with other work, at a load average of 14 to 90**. Runs have 3 to 12 slots, so
they give a median and a maximum, not a p99, and only large differences mean anything. Cells are median/maximum in ms.

## Waking 10,000 subscribers

The slot event for all of them and the proposal for one of them are due at the same instant. One run each, on bbolt:

| Variant | Proposal, durable to its cluster | Attestations, durable to last cluster | Proposal, due to unfiltered subscriber | Slot event, due to last cluster |
|-|-|-|-|-|
| Wake all at once, as closing a channel does | 117/202 | 151/252 | 292/384 | 293/408 |
| Batches of 32; every event wakes everyone | 77/113 | 79/86 | 6.1/9.6 | 166/251 |
| Batches of 128; the event's clusters first | 4.1/8.6 | 33/38 | 7.6/12 | 233/245 |
| **Batches of 32; the event's clusters first** | 0.9/1.2 | 22/44 | 5.2/9.0 | 161/274 |
| Batches of 1; the event's clusters first | 0.3/0.4 | 47/131 | 3.3/4.6 | 365/484 |

Batching alone keeps the run queue short, which protects the actor and the unfiltered subscriber (292 to 6 ms). Waking by
cluster then lets a proposal overtake the broadcast (77 to 0.9 ms). The last cursor of a batch wakes the next batch before
it writes, so the log needs no goroutine and a blocked socket delays nobody.

Starting the next batch when a quarter of the last is left should have kept both cores busy. It did not help: the slot
broadcast took 227, 252 and 238 ms against 204, 163 and 250 ms. Dropped.

In nine runs of the chosen variant, the last cluster had its attestation after a median of 22 to 30 ms, and the worst
event took 72 ms. Sync messages, which are due at the same instant, took 30 to 43 ms, and 82 ms at worst.

**The slot broadcast cannot reach 50 ms here.** A bare program that writes 300 bytes to each of 10,000 loopback sockets
from two goroutines takes 81 to 110 ms. The daemon takes 150 to 250 ms, and `perf` puts 57% of its time in the kernel.

**Nor can the exit reach 100 ms with 10,000 subscribers.** The bare program closes them in 218 ms from one goroutine, 109
ms from two, and 141 ms from two with `SO_LINGER` 0. One `context.AfterFunc` per stream made the daemon exit in 659, 608
and 690 ms. Closing the streams in a loop, run alternately with it, gave 342, 275 and 425 ms.

## Replay

32 clients replay 300 slots in a loop and discard the bytes, beside an offered 20,000 queries/s. At most 14 of those slots
have records. Three alternating runs:

| Variant | Attestations, due to received | Proposal, due to received | Queries/s answered | Replayed slots/s |
|-|-|-|-|-|
| No limit | 7.9/26, 6.5/97, 8.5/27 | 6.0/58, 8.3/29, 7.0/40 | 7,000 to 9,100 | 357,000 to 430,000 |
| One replay at a time | 2.5/8.4, 3.0/19, 3.1/6.2 | 2.6/6.6, 5.0/15, 4.2/25 | 19,900 | 249,000 to 292,000 |
| **One at a time, pausing twice as long as it ran** | 1.2/4.0, 2.8/13, 2.6/5.3 | 1.1/1.2, 2.3/6.6, 1.9/3.7 | 19,900 | 106,000 to 146,000 |

In the run with a maximum of 13 ms, the slowest record took 11 ms to become durable.

Two other workloads could not tell these variants apart. In one the replaying clients decoded every event, probably making
the load generator the bottleneck; the chosen variant had maxima of 25, 13 and 9 ms. The other was the `loaded` case of
`make bench` over 10 slots, where it had 10.3, 8.6 and 3.7 ms.

**The throttle introduced a fault.** After a restart every cursor points into the store, so 10,000 subscribers each did a
throttled read before they saw the slot in progress. All had caught up after 29, 33 and 24 s. Now a cursor within 8 slots
of the head has its own unthrottled semaphore, and a cache of 8 slots shares the read: 1.7, 1.6 and 1.7 s, process start
and 10,000 TCP handshakes included. Those two changes were measured only together. After a longer downtime the
subscribers still share the read but are throttled; that case was not measured.

## One large event

An attester event has about 320 KB. The handler hijacks the connection, frames chunks itself and sends the subscriber's
own prefix and the shared rows with one `writev`. The path through `http.ResponseWriter` was not built.

| Step | Without | With |
|-|-|-|
| Append-style encoder instead of `encoding/json` | 6.8 ms, 6,268 allocations | 0.37 ms, 11 allocations |
| Encoding before the due time: durable to received, median | 0.98, 0.78, 0.74 ms | 0.69, 0.65, 0.52 ms |
| Decoding with `jx` instead of `encoding/json` | 6.7 ms | 1.3 ms |

A bare loopback write of that size into one large buffer takes 0.21 to 0.27 ms. The measured path also has Go's HTTP
client, which reads 32 KB at a time. Decoding is now the largest part for a Go client, and its profile is mostly `jx`'s
tokenizer. A parser for the exact key order would be a second decoder, and was not built. With 1,000,000 validators the
8 MB event is decoded 35/43 ms after it is durable.

## Queries

Plain `net/http` with the append-style encoder answered 84%, 79% and 79% of a trivial handler's rate (40,000 to 47,000
against 48,000 to 60,000 per second). Nothing else was tried.

## Decisions without a measurement

- The end of a range is the comment `: end`. For a proxy or an HTTP/1.0 client, the end of the body looks like a crash.
- A fired duty is held back while the clock is unconfirmed and the slot may still be open. Delivering it as `expired` at
  once would lose a duty that a confirmation a moment later saves.
- A slot before the head slot is never `fired`, whatever the clock says, so a backward step cannot revive it.

## An ambiguity that the property test found

A subscriber's cursor is a duty event of process X. The disk is lost, the clock steps back, and process B starts with a
lower incarnation, stores an event of the same slot and dies before the subscriber reconnects. The next process skips
B's event for that cursor, and the model expected it.

The same IDs and the same store arise if B ran before X and its backup was restored. Then the subscriber already has the
event, and delivering it could fire a duty twice. No rule on IDs serves both cases, so the log keeps skipping, and the
model now expects exactly that. `TestRestoredBackupRepeatsNoFiredEvent` covers the other case. The running process's
events and slot events are never skipped.

That leaves the order of incarnations to prevent it. They came from the clock's estimate, so with clocks within `max-drift` the case needed
two starts, a lost disk and a step within 1 s. It was first left as a documented limit, until an audit reproduced it with real processes.
An incarnation now comes from `earliest` when the first slot opens. After a lost history that waits until `earliest` has passed the start's
`latest`, at most 2 × `max-drift`. The fence bars every duty for as long, and fetching goes on, so only the first slot event is later.
Delaying the slot cursor itself would have been shorter to write, but would also have delayed the fetches.

## A wrong suspicion

The first `EventSource` test never resumed after a restart, and the suspect was the unterminated chunked body. Against a
minimal server, Node.js 20's experimental `EventSource` stopped after one refused connection with and without chunking.
npm's `eventsource` resumes, and the test uses that.

## Later: the actor's lock, and replays that never caught up

Three faults shared a cause, work per subscriber in the wrong place.

**The actor waited for subscribers.** `Publish` looked up each row's cluster under the notifier's mutex, and closing a cursor
held that mutex for a linear search. 10,000 disconnects made another subscriber's aggregation expire. Now `Publish` stores a
pointer and signals a dispatcher goroutine, and removal takes constant time. Letting a parked cursor dispatch was rejected
unbuilt: all would wait on one channel, whose lock the actor takes. The test reads the block profile, so it needs no time limit.

**Each cluster stream scanned every row.** Rows now have a lazy index by cluster, a table of linked lists in two `[]uint32`.

**Replays reread the store.** The cache held 8 slots, so 10,000 subscribers 12 slots behind each decoded every slot, at a
third of a core. At 400,000 validators, 1 of 10,000 was live after 52 s. A larger cache only moves that cliff: 100 slots of
1,000,000 validators are 90 MB. Options, of which only the last was built:

| Order of waiting cursors | Why not |
|-|-|
| Oldest slot first | One client that replays from genesis in a loop starves the others. |
| Newest slot first | The leader runs ahead alone, so nobody shares a read. |
| FIFO | Cursors that arrive a second apart interleave different ranges, and the cache thrashes. |
| **FIFO of 32-slot ranges; all cursors of a range in a row** | The first fills the cache for the rest. 50 cursors over twelve times the cache read a slot at most twice. |

With the index and this queue, and without the pause, all 10,000 were live 2.0 s after starting 28 slots behind, against 258 after 12 s.
The three were measured only together. [Low priority](expensive-requests.md) replaced the pause. The separate semaphore for
resuming cursors became the queue's first group, so a read that hangs now delays them too.

**A read error inside a slot** was skipped silently, because only a slot event could carry `store_error`. It is now an error that
consumes no event. Repeating the read until it works was rejected: a bad sector would keep a signer from every live duty. So it is
repeated until the next slot starts. The first version took "no readable record" for a transient error, and the simulation showed a
corrupt record costing a slot of live duties; corruption is now recognized by its error. A status of 503 was rejected, because it
ends a stock `EventSource`.

**Heartbeat events are opt-in.** The release's manual did not tell clients to skip unknown events, and the simulator's own
subscriber decoded every `data` line as a slot or a duty.

**A replaced chain** first restarted every cursor. The simulation found slots repeated when the two chains differed only in their
genesis root, so a cursor keeps its position unless slots have other times.
A seed of 1,000 slots then replaced the chain by one with another slot length, and that by the first again, which repeated the first one's slots.
So a cursor keeps a position for each numbering of slots.
