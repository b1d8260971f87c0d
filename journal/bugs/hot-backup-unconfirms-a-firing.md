# Open: a backup of a running node can turn a firing into `unconfirmed`

- **Found by** a model tester.
- **Symptom:** Files were copied in name order. After the restore, a proposal that had fired before the backup began was `unconfirmed`, in 3 of 30 copies at 0.3 s per file.
- **Cause:** A commit between the two copies moved the outcome into the log, and `outcomes` was then overwritten.
- **Fix:** None was tried in the code. The manual now gives the order that keeps it, which is that of `dutyd records`.
- **Not built:** Keeping committed outcomes in the file covers only copies up to some duration, and makes it grow, although [a full disk must still take a firing's outcome](full-disk-unconfirms-firings.md). Another file name would change the format, and `cp` and `tar` do not sort.
- **Cost:** None.
- **Test:** `TestBackupThatCopiesTheOutcomesFirstKeepsAFiring` and the expected failure after it, in `internal/actor`.
