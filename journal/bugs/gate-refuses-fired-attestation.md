# The gate refused fired attestations after a restart, and misnumbered failures

- **Found by** a model tester.
- **Symptom:** In 3 of 3 restarts, the slot's attestations got 400, "no attester duty has fired". If the beacon node also refused one, `failures` had indices of the filtered list.
- **Cause:** An event log that had not started looked like one without firings. The upstream's refusal was passed on unchanged.
- **Fix:** A submission waits until its slot has a firing or can have none, and an unreadable log is 503. The upstream's failures are converted and merged.
- **Cost:** None.
- **Test:** `TestGateWaitsForTheRecordsAfterARestart` and `TestFailuresHaveTheIndicesOfTheClientsRequest` in `internal/beaconapi`.
