# A gateway's events

A [gateway](replicas.md) stores nothing, and a signer skips the IDs that it knows. So every gateway process must give a duty the same
ID, however the replicas' batches reach it. Two forms do that. A model showed that IDs of a process, hashes of a batch's content, and
counting only votes that are newer than the process all perform a duty twice after a restart.

| Form | ID | Cost |
|-|-|-|
| One event per validator | Slot, type, validator | 3,750 events and 2.9 MB per instant with 120,000 validators, instead of one and 1 MB |
| One event per batch, in `experiments/gatewayevents` | Slot, type, root | A later batch has a known ID, so the signer skips it |

## Measurements

All ran on a shared 32-core virtual machine with a load average of 40 to 85, so they are upper bounds. Times are in milliseconds, and
commas separate alternating runs. *Added* is the lag of an instant's last duty at a gateway, minus that at a fourth node in the same
instant: `bench -cases gateway -slots 14`, 28 instants a run, with one replica killed halfway. The floor, a loopback transfer of 2.9 MB, was
1.5 to 2.3.

| Added | Reader of lines, p50 | Maximum | Go client, p50 | Maximum |
|-|-|-|-|-|
| Per validator, first version | 23, 18, 20 | 52, 29, 40 | 40, 36, 42 | 78, 62, 72 |
| Per validator | 6.2, 6.3, 5.4 | 27, 18, 19 | 12, 10, 11 | 30, 26, 35 |
| Per batch | 2.7, 2.6, 2.8 | 8.7, 6.9, 8.3 | 2.7, 3.4, 4.5 | 9.1, 12, 13 |

The example signer on Node.js 20, from the due time until it has performed the last duty, and until it has stored the last ID
(`experiments/gatewayevents`, 6 s slots, p50 of 10 instants a run):

| Source and signer | Performed | Stored |
|-|-|-|
| One node | 22, 18, 20 | 31, 24, 26 |
| Per batch | 28, 25, 23 | 33, 28, 25 |
| Per validator, one write of the state file per ID | 3,500, and it performed 15,917 of 37,500 duties | |
| Per validator, IDs stored in batches | 176, 169, 152 | 204, 188, 188 |
| Also one timeout per type and slot, and one write to stdout (measured later, not alternating) | 81, 82, 69 | 99, 100, 92 |

On seeds 1 to 200 (`--replicas --slots 100`), the signer performed 112,649 duties with one event per validator. With batches it lost
72 of those, in 9 seeds. Neither form repeated a duty.

## Decision

One event per validator. Batches are 3 to 8 ms faster at a Go signer and about 55 ms at the example, which is nothing beside a window
of seconds. They lose duties that two replicas have fired, and that is what replicas are meant to prevent.

**The target of 5 ms added at p50 is not met on this machine**, narrowly for a reader of lines and by 6 ms for the Go client. It has not
been measured on an idle one.

## What made it faster

Single runs of 20 to 32 instants, p50 added for a reader of lines and for the Go client:

| Step | Lines | Client |
|-|-|-|
| First version | 17.5 | 37 |
| No bytes are decoded or encoded twice, and the client hands over the events of one read together | 8.1 | 12.4 |
| Votes are compared in one pass, without a map | 6.7 | 8.7 |

- The log holds batches, and a cursor expands them. A record per validator would have made each read linear in the slot's events.
- A fired event's rows are the same bytes as those of its `upcoming` notice, which arrives a second earlier. `duty.EventDecoder` compares
  them in 0.1 ms instead of decoding them in 3. [A reference to the notice](gateway-votes.md) has since replaced that.
- The events of a batch share their header, so the server copies it and the client compares it.

The parts of the second step were not measured separately. A trace of the last version, in milliseconds after the due time: the second
vote is read at 4.0, which is 0.3 to 1.3 after a node's subscriber has it, is published at 4.4, and the last of 82 writes ends at 7.7 to
8.6. The Go client then needs 5.7 to decode what takes it 3.1 from a node (`BenchmarkReadEvents`). Both profiles are flat.

No gain: writes of 128 KiB instead of 32, encoding the ID once instead of twice (kept, because it is less code), and 8 processors instead
of 2. Not tried: encoding each row's JSON when its `upcoming` notice arrives, which is a third of the encoding.

A wrong result: the first benchmark showed 0.03 ms added, below its floor. It had taken the last URL of the gateway's log line, a
replica's, for the gateway's.
