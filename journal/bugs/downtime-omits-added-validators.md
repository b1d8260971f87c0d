# A downtime omitted validators that were unresolved at the stop

- **Found by** a model tester.
- **Symptom:** Six lost proposals had no record and no log line.
- **Cause:** The report used the stored lookups and sets, and replaced a set only if its root had changed.
- **Fix:** If the list is unchanged, the report takes the new lookups, and the current epoch's sets replace incomplete ones.
- **Open:** In an earlier epoch, or after another change of the list, they still have no record. Slots without other records then have the reason `no_record`.
- **Cost:** None.
- **Test:** `TestDowntimeIncludesValidatorsThatWereUnresolvedAtTheStop` in `scheduler`.
