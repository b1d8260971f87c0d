# The Beacon API served an outvoted spec, and no spec of a syncing node

- **Found by** a model tester.
- **Symptom:** A dutyd behind another one missed the Gloas fork, because the first of three beacon nodes lacked it. While the only beacon node was syncing, the genesis, the spec and the sync status were 503.
- **Cause:** An upstream's rank came from its dependent root alone.
- **Fix:** The view has each upstream's spec. One that has shown the chain is usable without a root, and the spec comes only from those with the voted fork epochs and slot schedule.
- **Cost:** One small allocation in each step that stores the status.
- **Test:** `TestSpecIsThatOfTheMajority` and `TestUpstreamWithoutDutiesServesTheStartupRoutes` in `internal/beaconapi`.
