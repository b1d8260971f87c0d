# A downtime omitted validators that were unresolved at the stop

- **Found by** a model tester.
- **Symptom:** Six lost proposals had no record and no log line.
- **Cause:** The report used the stored lookups and sets, and replaced a set only if its root had changed.
- **Fix:** A second record per type has the duties that the new lookups and sets add for validators of the stored list. Incomplete sets of the two previous epochs are fetched again. A first fix replaced the report's list, and so worked only with an unchanged list inside one epoch.
- **Second fix:** An incomplete set is fetched at any age. Such a stop is rare, so a healthy start asks for no old state.
- **Regression:** A model tester's upstream refused only finalized epochs, and that refusal ended the check of the later ones too (`TestRefusalOfAFinalizedEpochLeavesTheCheckOfALaterOne`).
- **Open:** [Upstreams that refuse or take over a slot](downtime-lists-orphaned-duties.md) (`TestDowntimeBesideASlowUpstreamIncludesUnresolvedValidators`). A longer wait would delay all of the downtime's records and alerts. Those slots have the reason `no_record`.
- **Cost:** Such a start sends one more request per endpoint and past epoch.
- **Test:** `TestDowntimeIncludesValidatorsThatWereUnresolvedAtTheStop` and the three tests after it, in `scheduler`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
