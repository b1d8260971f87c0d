# A downtime omitted validators that were unresolved at the stop

- **Found by** a model tester.
- **Symptom:** Six lost proposals had no record and no log line.
- **Cause:** The report used the stored lookups and sets, and replaced a set only if its root had changed.
- **Fix:** A second record per type has the duties that the new lookups and sets add for validators of the stored list. Incomplete sets of the two previous epochs are fetched again. A first fix replaced the report's list, and so worked only with an unchanged list inside one epoch.
- **Open:** [Older epochs, and upstreams that refuse or take over a slot](downtime-lists-orphaned-duties.md). Slots without other records then have the reason `no_record`.
- **Cost:** Such a start sends one more request per endpoint and past epoch.
- **Test:** `TestDowntimeIncludesValidatorsThatWereUnresolvedAtTheStop` and the three tests after it, in `scheduler`.
