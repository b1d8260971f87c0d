# A forward step within the drift bound counted as a pause

- **Found by** a model tester.
- **Symptom:** Queries were `unverified` until the next probe, and at 2 s slots the wait for the vote cost the due duties.
- **Cause:** A forward step counts as elapsed time, and over 500 ms of that ended all leases.
- **Fix:** A step of up to 2 × `max-drift` only ages the leases. If it ends a pause of the virtual machine, that equals a network delay of its length.
- **Cost:** After such a pause, an answer can be stale until the delayed event arrives, as after any network delay.
- **Test:** `step_that_drift_explains_ends_no_lease` in `internal/core/testdata/clock.txt`.
