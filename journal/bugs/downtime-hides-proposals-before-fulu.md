# Before Fulu, a downtime's proposals in a new epoch had no record

- **Found by** a model tester.
- **Symptom:** A downtime of 4 s crossed an epoch's start. The proposal of its first slot had no record, log line or count.
- **Cause:** The report used only stored sets, and before Fulu the proposers cannot be fetched ahead.
- **Fix:** The report also takes the current epoch's sets that the store lacked.
- **Limit:** It [omits the epochs between the stored sets and the start's](long-downtime-hides-its-last-epoch.md). A resuming subscriber [waits for the fetch only during a fence](resumed-stream-precedes-the-vote.md).
- **Cost:** The downtime's records wait for that fetch, for up to a slot.
- **Test:** `TestDowntimeReportsProposalsThatCouldNotBeFetchedAhead` in `scheduler`.
