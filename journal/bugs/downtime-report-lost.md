# A short-lived process dropped the report of the downtime

- **Found by** model testers.
- **Symptom:** Misses without an event or a record after two restarts in a row.
- **Cause:** The report began at the time of the last commit, and a start commits before it reports.
- **Fix:** Each commit stores the first unreported slot. The sets of the downtime stay in the manifest until the report is stored.
- **Cost:** About 10 bytes per commit.
- **Test:** `TestShortLivedProcessLeavesTheDowntimeToTheNext` in `internal/actor`.
