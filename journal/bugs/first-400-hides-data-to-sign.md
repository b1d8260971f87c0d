# The first beacon node's 400 ended a request for data to sign

- **Found by** a model tester.
- **Symptom:** After status 400 or 405, the healthy second node was not asked for a block or attestation data.
- **Cause:** Such a status counted as the client's error, although it can mean that one node lacks the route's version or method.
- **Fix:** For data to sign, any error leads to the next upstream, and any success replaces it.
- **Cost:** An invalid request reaches every upstream, and beside a hung one its error takes a quarter of a slot, or half for a block.
- **Test:** `TestDataToSignFailsOverAfterAnyErrorStatus` in `internal/beaconapi`.
