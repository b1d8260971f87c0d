# `dutyd records --cluster` called an intact store corrupt

- **Found by** a model tester.
- **Symptom:** Exit code 1 for a missing key table, from a pruning until the next log.
- **Cause:** The newest checkpoint still listed the pruned logs, and with them their key tables.
- **Fix:** A missing table is an error only if the manifest or an existing log refers to it.
- **Cost:** None.
- **Test:** `TestKeyTableOfPrunedLogsIsNoCorruption` in `internal/store`.
