# A replay of a corrected downtime skipped events

- **Found by** a model developer in the code, and by a model tester.
- **Symptom:** After a reorg during a downtime, a subscriber that read a slot before its records were stored received no sync committee misses.
- **Cause:** Corrected records have higher IDs, but the report listed them by type, and a cursor skips each ID below its last.
- **Fix:** The slot's records are sorted by ID.
- **Cost:** None.
- **Test:** `TestSubscriberReceivesEachTypeOfACorrectedDowntimeThatIsNotStoredYet` in `scheduler`.
