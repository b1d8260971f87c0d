# Explaining a slot

**Problem.** A record said only that a duty had fired. With an orphaned block or no signer attached, an operator read `fired` and had nowhere to look next.

All figures are from one host with 32 hardware threads and a load average of 35 to 65 from other jobs.

## Deliveries

Up to 10,000 subscribers receive a firing within 50 ms, so a write could spend about 100 ns, and no allocation or shared lock.

| Option | Memory | Result |
|-|-|-|
| One entry per delivery in a shared ring | 24 bytes × 2,500 per slot for 10,000 cluster streams: 6 MB hold 20 minutes | Rejected on paper. It has each write's time, but an operator asks hours later. |
| A ring per subscriber | The same, and idle ones pay too | Rejected on paper |
| Deliveries in the store | A second commit per firing | Rejected on paper. It would outlast a restart, and compete with the next firing's sync. |
| Runs of event IDs per subscription (chosen) | One run of 64 bytes per healthy connection, for the life of the process | 70 ns per write on a busy core |

A stream has every event that its filter selects, in order, so the two ends of a run determine the rest. The cost is that a delivery has no time, only *in time* or *late*.
The clock is read after the write, because the status in the event is from before a write that can block. A gateway's IDs have no order within a slot, and it rebuilds past slots
in another order, so a slot in which a run begins or ends is `unknown` there.

No request to the gate names a validator, so `released` is not `in_time`. With one client of several dead, the latter would have been a guess. Signed attestations do name theirs.

## The chain

The node reads it, not the command: the command has no credentials, and does not know the winning branch. Following every block would cost each of a fleet's processes two requests
per slot for a question that is seldom asked, so the read is on demand.

- **Headers by slot, checked by their parent roots.** A walk from the head is sequential. By slot, a window of 63 blocks takes at most 14 round trips in all. But 404 means an empty slot, a
  checkpoint sync and a missing route alike, so an absence counts only between two linked blocks.
- **Committees from a state, not from the records.** Records have no definitions. The state also shows that a reorg has reassigned a duty. `head` and `finalized` come first, because they are in
  memory: Lodestar serves one epoch on either side of a state, and a window closes two epochs after its slot.
- **Orphans from two sources.** Lodestar lists them under `headers?slot=` until finalization. The specification does not require it, so the process also keeps its own heads.

**A wrong guess that a test caught.** `never_seen` first required that the process had seen the blocks on both sides of an empty slot as its head. After a restart just behind a reorg it
had, and had missed the orphan. It must now have had the earlier block before the empty slot began.

**By hand, on real processes,** a stopped replica made a gateway's answer take 12 s; the third now gets 500 ms. The same run showed `unknown (upstream_error)` for every attestation:
a new route of the simulated node ignored the parameter `slot`. The reader was right not to answer, but nothing said why, so it now logs the error, and filters by slot itself.

**A wrong answer that an outside model found.** After a handover, the new node said that a validator "had no duty" in an earlier slot, in which it had lost its attestation. No record is no proof
of no duty. The committees are now read for every request, a listed member without a record gets a row, and the sentence claims only what the node knows.

On Lodestar, a proxy publishes one block after its successor, and 12 of 64 validators have no signer. The first run gave the expected outcome for every type in both forks.

## Beside firings

`bench -cases explain`: a closed loop of explanations of 2,500 duties with a whole window, beside 10,000 cluster streams, on two processors. Lag is p50 and p99 in ms, one run each.

| Version | Unfiltered stream: idle; loop | Cluster streams: idle; loop |
|-|-|-|
| Low-priority tasks | 1.5, 18; 3.1, 30 | 11, 33; 18, 78 |
| Each task also waits for live deliveries (chosen) | 1.8, 20; 3.1, 32 | 14, 55; 13, 61 |

In the first run the load shared the node's processors, so the two rows do not isolate the change. The remaining 1.3 ms was not traced; garbage collection is my guess.
