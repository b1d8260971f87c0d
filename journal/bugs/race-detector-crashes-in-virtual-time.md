# The race detector crashes in the example operator's test (open)

- **Found by** CI.
- **Symptom:** `go test -race ./examples/operator` ends with a segmentation violation in 17 of 42 runs on 14 cores, and in 6 of 34 at `391d04d`. Go's test cache hides it after one pass.
- **Cause:** The fault is in the race runtime, while a `synctest` bubble runs its timers. All timers of a bubble share one race context, and probably two threads use it at once.
- **Fix:** None yet. With `-cpu 1`, 64 of 64 runs pass.
- **Cost:** None for the product.
- **Test:** `TestEachDutyHasAQuorumWithThreeOfFourOperators`, under `-race`. It has no marker, so it can fail CI.
