# One beacon node's 404 cancelled the others' blocks

- **Found by** a model tester.
- **Symptom:** The first beacon node lacked the block route, and two others built in 1.3 s. 3 of 3 requests got 404.
- **Cause:** The first upstream's 404 became the answer at the next hedge delay, on every route.
- **Fix:** A request for a block waits for every upstream, and one for other data to sign for a quarter of a slot.
- **Cost:** Beside a hung upstream, the 404 of an absent aggregate takes 3 s instead of 1 s.
- **Test:** `TestMissingRouteDoesNotCancelASlowAnswer` in `internal/beaconapi`.
