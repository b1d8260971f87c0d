# The race detector crashed in the example operator's test

- **Found by** CI.
- **Symptom:** `go test -race ./examples/operator` ended with a segmentation violation in 17 of 42 runs on 14 cores, and in 6 of 34 at `391d04d`. Go's test cache hid it after one pass.
- **Cause:** In Go 1.26.8 all timers of a `synctest` bubble share one race context, and a goroutine runs an expired channel timer on its own thread. A test without dutyd, in which 16 goroutines of a bubble receive from `time.After(0)`, failed 10 of 10 runs with `-cpu 8` and none with `-cpu 1`.
- **Fix:** Every package that imports `testing/synctest` runs under the race detector with `-cpu 1`. The example then passed 64 of 64 runs.
- **Cost:** The detector sees fewer interleavings in those packages. `make test` still runs them on all processors.
- **Test:** `make test-synctest-race`.
