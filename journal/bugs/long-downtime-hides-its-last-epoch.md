# A downtime or disk fault beyond the stored sets hid its lost proposals

- **Found by** a model tester.
- **Symptom:** A proposal was lost just before the start, in an epoch whose set had never been stored. It had no record, log line or alert.
- **Cause:** The downtime's report ended with the last epoch that had a stored set.
- **Fix:** It also covers the epoch of the start, from the sets that the new process fetches, as it already did [for proposals before Fulu](downtime-hides-proposals-before-fulu.md).
- **Regression:** A model tester listed a key that was deposited during the downtime. It had no record, and its slots read as complete. Beyond the stored sets, such a validator is now reported from the new lookup, and the slots of a list with an unknown key are `no_record` (`TestLongDowntimeIncludesAValidatorThatIsDepositedInIt`).
- **Limit:** Not after a history loss: the restore of an old backup would raise an alert for each proposal that has fired in the epoch. The epochs in between stay `no_record`.
- **Cost:** The records of a long downtime wait up to a slot for those sets.
- **Test:** `TestLongDowntimeReportsTheDutiesOfItsLastEpoch` and `TestProposalOfADiskFaultBeyondTheStoredSetsIsReportedAfterARestart` in `scheduler`.
