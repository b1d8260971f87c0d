# Slow requests for attesters delayed those for proposers

- **Found by** a model tester's lead, confirmed by a test.
- **Symptom:** While four requests for the next epoch's attesters hung, a forwarded request for proposers waited for 2 minutes.
- **Cause:** All forwarded duty requests of listed validators shared four permits.
- **Fix:** Requests for proposers take none. They are merged, so their number does not grow with the clients.
- **Cost:** None.
- **Test:** `TestInterimRequestsDoNotDelayTheProposers` in `internal/beaconapi`.
