# Downtime records listed the duties of an orphaned root

- **Found by** the model that wrote the report.
- **Symptom:** After a reorg during the downtime, the wrong validators were recorded as missed.
- **Cause:** The report used the stored sets.
- **Fix:** It is stored once the sets of the current epoch are verified, or after one slot, from the sets then in use. Corrected records get other IDs.
- **Still open:** Earlier epochs, whose sets a start does not fetch (`TestDowntimeOfAnEarlierEpochIsRecordedUnderTheCanonicalRoot`), and a subscriber that resumes before the verification. Holding that replay back would also hold back its live duties.
- **Cost:** Without an upstream, the records and log lines of a downtime come one slot later.
- **Test:** `TestDowntimeIsRecordedUnderTheCanonicalRoot` in `scheduler`.
