# The end of a refetch sent the waiting duty requests upstream

- **Found by** a model developer, as a test that failed in 13 of 300 runs.
- **Symptom:** 300 clients that waited for a refetch cost the beacon node up to 59 requests.
- **Cause:** The refetch cancelled the requests that held the permits. Those passed to waiting ones whose handlers had not yet seen the new snapshot.
- **Fix:** A request looks at the snapshot again once it has its permit.
- **Cost:** None.
- **Test:** `TestListedClientsWaitForTheRefetchAfterAReorg` in `internal/beaconapi` failed 6 of 150 runs before, and none after.
