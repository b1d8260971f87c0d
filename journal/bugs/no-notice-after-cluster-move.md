# A move between clusters caused no `epoch` notice

- **Found by** a model tester.
- **Symptom:** A cluster's attestations doubled at a reload, and its subscriber was not told.
- **Cause:** A change was detected by the total numbers of duties and validators.
- **Fix:** Every change of the confirmed validators or their clusters counts.
- **Cost:** Subscribers of other clusters get the notice too.
- **Test:** `TestRemovalOfAValidatorCausesAnEpochNotice` in `scheduler`.
