# Telling damage from pruning and from a copy

## Problem

Readers explained most losses away. A test that deletes, empties, truncates, zeroes and flips each file of a small store, and compares
every answer with the intact store's, showed three innocent explanations that were applied without evidence.

## Decisions

| Loss | Options | Choice |
|-|-|-|
| Zeros in a log | Any zeroed sector is a plain copy, as in 0.4.0; every loss is damage; only a log that ends with a whole frame and its free space is a copy | The last. That is the form of a copy across a rotation, whose slots read `no_record`. A hole from a slow copy has the bytes of a lost sector, so it is damage. `backup` fails for both. `records` first only warned of that form. It now exits 1 too, because a disk that drops the last writes of an untrimmed log leaves the same bytes. |
| A missing log | Damage if an older log exists, which pruning would have deleted first; the retention in the manifest and a margin; the prune horizon in each frame; an empty file whose name is the horizon | The file. The first option was built and dropped: it misses the oldest logs, and a young store has hardly others. The second and third need a write before each deletion, or they raise false alarms, and pruning must free a full disk. An empty file needs no block. If it cannot be created, the old one is deleted, which withdraws the claim. The first version kept it, and listed the directory to find it, so a read error across a pruning gave a false alarm in 1 of 200 replica seeds (75000176). |
| A missing or short `N.assignments` | Its length in the manifest; in the log | The log, because a backup copies the logs first, so they never refer to more than the copy has. An append to a shortened file leaves zeros up to the durable length, or the next restart would hide the loss. |

The format stays 3. Release 0.4.0 skips the new entry and ignores the new file. A store without that file, as 0.4.0 leaves it, has
no evidence, so a missing log counts as pruned until the first maintenance. [A rollback](bugs/pruned-files-read-as-damage.md) makes
the file stale.

## What no reader can detect

The loss of the newest log, or of its last frames, leaves exactly the store of an earlier instant, which is a valid backup. Only the
marker tells them apart, and it is outside the store.

A last frame that a power loss tears inside a sector has the bytes of a delivered frame that was corrupted since. Devices write whole
sectors, so readers report it. The simulated disk tears at any byte, and seed 72001062 (`--wrong-clocks --slots 100`) fails with
`unreadable store`: its newest log's only frame has a run of 45 zeros, where others have runs of 33. Accepting frames that start or end with
a zero, or have 64 in a row, was built and dropped: it does not cover that seed, and no length covers every tear. Ignoring each invalid last
frame, as `records` of 0.4.0 did, would silently omit a delivered record after a flipped bit.

## Changed tests

`TestPlainCopyOfARunningNodeIsNotCorruptInAnyOrder` and `TestPlainCopyOfALogInMidWriteIsNotCorrupt` required the mild report for holes and
missing key tables. With the same copies, their successors require the earlier records, no foreign record, and a report for each slot that lacks one.
`TestVolumeThatIsMountedLateKeepsItsRecords` now requires the report of the log that the volume hides.
