# A first upstream that had just gone down cost an epoch's first proposal

- **Found by** a model tester.
- **Symptom:** Before Fulu and at 2 s slots, the proposal was `missed`.
- **Cause:** Its stall was confirmed by a timeout of 3.5 s, although the probe had failed.
- **Fix:** A failed probe confirms a stall of 1 s. A rate limit does not.
- **Cost:** None.
- **Test:** `failed_probe_confirms_a_lag` in `internal/core/testdata/lag.txt`.
