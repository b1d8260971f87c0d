# Downtime records listed the duties of an orphaned root

- **Found by** the model that wrote the report.
- **Symptom:** After a reorg during the downtime, the wrong validators were recorded as missed.
- **Cause:** The report used the stored sets.
- **Fix:** It is stored once the sets of the current epoch are verified, or after one slot, from the sets then in use. Corrected records get other IDs.
- **Still open:** Earlier epochs, whose sets a start does not fetch (`TestDowntimeOfAnEarlierEpochIsRecordedUnderTheCanonicalRoot`), and [a subscriber whose wait ends before the verification](resumed-stream-precedes-the-vote.md).
- **Tried:** Fetching the earlier epochs' sets from the first upstream passes that test. But the vote holds no root for those epochs, so with the first of three upstreams on a fork, it replaced right records with wrong ones. It would also make a beacon node rebuild old states during a start. The stored sets were kept: they won a vote once, and each record names its `dependent_root`.
- **Cost:** Without an upstream, the records and log lines of a downtime come one slot later.
- **Test:** `TestDowntimeIsRecordedUnderTheCanonicalRoot` in `scheduler`.
