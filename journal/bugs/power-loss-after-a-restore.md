# A power loss soon after a restore lost the records that had fired since

- **Found by** a model tester, on an ext4 image that it shut down without a flush.
- **Symptom:** All 3,278 duties that had been synced and delivered after the restore replayed as `store_error`.
- **Cause:** New records referred to the restored key table, which nothing had synced.
- **Fix:** A process syncs an inherited key table before it uses it, and writes a new one if that fails. The manual's restore has a `sync` for the older records.
- **Cost:** One sync of a clean file per start, off the commit queue.
- **Test:** `TestRecordsAfterARestoreSurviveAPowerLoss` in `internal/store`.
