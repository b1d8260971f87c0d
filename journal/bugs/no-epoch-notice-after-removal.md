# A removal caused no `epoch` notice

- **Found by** a model tester.
- **Symptom:** A host kept the cached duties of removed validators.
- **Cause:** Notices were compared by root and by the size of the fetched set, which a removal leaves alone.
- **Fix:** They are also compared by the number of validators.
- **Cost:** None.
- **Test:** `TestRemovalOfAValidatorCausesAnEpochNotice` in `scheduler`.
