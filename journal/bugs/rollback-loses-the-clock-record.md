# A rollback to 0.4.0, and the next upgrade, lost the clock record

- **Found by** a model that tested the fixes of the chain parameters on real processes. No release had it.
- **Symptom:** After a rejected step of -3 s in an outage, a start of the other release fired 35 events after their slot.
- **Cause:** The record had grown by four fields under its one checksum. Release 0.4.0 reads only the former length, and overwrites that without truncating the file.
- **Fix:** The new fields are a second block, which starts with the checksum of the first.
- **Cost:** A rollback discards those four fields.
- **Test:** `TestClockRecordSurvivesARollbackAndTheNextUpgrade`.
