# Reporting the duties of a downtime

## Problem

A duty that fell due while no process ran left no event, record, counter or log line. The store now holds the duty sets, so a start
knows what it has missed.

## Options

| Option | Result |
|-|-|
| Start the slot cursor in the past, and let it catch up as after a pause | Not built. It needs no new code, but the first firing waits for up to two epochs of rows, and the log's slots are consecutive, so a downtime of a day means 7,200 steps whose duties are unknown. |
| Write the records first, then serve replays | Not built. A subscriber that resumes would wait for a write, and on a stalled disk for ever. Without the wait it skips the records. |
| Derive the records on each read, and write them in the background | Ships. |

The report is an immutable value: the stored sets and list, the slot of the last commit, and this process's first slot and
incarnation. The event log's archive adds its records to what the store returns, for each type that has no record in the slot. A task
per slot appends the same records, under the same IDs, and passes them to the logs and metrics. A crash in between repeats nothing,
because a stored record suppresses the derived one.

## Limits

The records name the stored root. If a reorg replaced it during the downtime, they list the orphaned duties. After a history loss or a reboot
their reason is `history_unknown`, because a restored store cannot know what fired.

## Outcomes under a stalled disk

Missed events waited for the disk with their validators: 1,000 slots at 400,000 validators grew RSS from 117 to 550 MiB, and the
backlog then delayed a second of duties. The queue was bounded by entries, which are not the cost. It now also stops at 262,144 rows,
beyond which an outcome is stored without validators.
