# Saving a batch ahead of its due time

## Problem

On a disk that an execution client shares, a sync takes 73 to 181 ms at p99, and 200 to 340 ms at the median while the disk is
saturated. A bare sync takes as long, so the only remedy is to take it off the firing path.

## Design

With `--commit-lead`, identities are reserved and committed that much before the due time, for the slot in progress and the next
one. At the due time the record is checked again (root, list, fences, lock, the wait for a vote) and published. In virtual time,
with a sync of 250 ms and a lead of 1 s, every duty arrives exactly at its due time (`TestCommitLeadHidesASlowSync`).

A record is not reserved ahead while its root is pending. At a start, that would spend the epoch's attestations on a stored set that
the first vote may replace.

## Event IDs

| Option | Result |
|-|-|
| A provisional sequence number above all real ones, and the real one at publication | Wrong. A crash leaves the record `unconfirmed` under its provisional ID, which follows the cursor of a subscriber that has just received it as `fired`. 64 of 400 seeds had a second event for a duty. |
| Always the ID of the reservation | Not built. A `missed` event of an earlier instant can take a later number and be published first, and the log is sorted. |
| The ID of the reservation, replaced only if a later one has been published | Ships. The stored ID is never above the delivered one. |

No later process fires a record that was saved ahead, because it cannot know whether the ID was replaced.

## Cost and gain under faults

The same 150 seeds (30,000 slots, about 541,000 required firings, every kind of fault):

| Lead | Firings | Missed in a disk fault | Missed because a record was already saved | Interrupted by a stop |
|-|-|-|-|-|
| 0 | 673,007 | 12,847 | 0 | 13 |
| 500 ms | 674,311 | 11,637 | 63 | 19 |

The seeds have far more disk faults than a host, so the gain is no forecast. The lead is off by default because it makes a duty
count as fired before it is due, and a planned stop within the lead costs a batch.
