# A backup of a running node turned a firing into `unconfirmed` (partly open)

- **Found by** a model tester.
- **Symptom:** Files were copied in name order. After the restore, a proposal that had fired before the backup began was `unconfirmed`, in 3 of 30 copies at 0.3 s per file.
- **Cause:** A commit between the two copies moved the outcome into the log, and `outcomes` was then overwritten.
- **Fix:** The file's first frame repeats the outcomes of the last 20 firings, which is at least three slots, and epochs on a small node. They share its one page, so [a full disk still takes a firing's outcome](full-disk-unconfirms-firings.md). A start drops those that the newest log has.
- **Regression:** A model tester found that a crash loop then kept a log per start, because the starts committed the repeated and the pending outcomes in turn. If the newest log's first frame has only some, a start now commits all (`TestCrashLoopAfterFiringsLeavesNoLogs` in `internal/store`).
- **Open:** More firings, or a restart, between the two copies, and a firing of only part of its record's rows. A copy in any order and of any duration needs each outcome to stay in the file in which it first appeared. The manual gives the order that always works.
- **Rejected:** A file of outcomes per log, as in format 1, which stores each twice for the whole retention. An unsynced frame in the log, whose tear would read as a gap. A range of fired IDs, which lacks `fired_at` and `verified`. Another file name, because `cp` and `tar` do not sort.
- **Cost:** The background write after a firing encodes up to 20 more entries. It has the same length on the disk. A start soon after a new log or another start stores up to 20 outcomes again.
- **Test:** `TestBackupThatCopiesTheOutcomesLastKeepsAFiring` and the expected failure after it, in `internal/actor`.
