# An exit during the start waited 70 ms for the validator list

- **Found by** a model that traced the misses of the 100 ms bound.
- **Symptom:** SIGTERM while 1,000,000 validators were parsed took 108 ms in the median of 20 runs, and at most 137.
- **Cause:** `Run` waits up to 70 ms for its goroutines, and parsing cannot be interrupted. The kernel then needs 30 to 60 ms to free the memory.
- **Fix:** The daemon does not wait for a scheduler that has not started. Alternating runs took 33 ms, and at most 62.
- **Cost:** None. A library host still gets the wait, which joins a short load.
- **Test:** `TestCancelledStartDoesNotWaitForTheList` in `internal/daemon`.
