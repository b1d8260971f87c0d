# The search for an invalid key cancelled itself

- **Found by** a model tester.
- **Symptom:** With one invalid key and 0.3 s of latency, no lookup ever ended. The confirmations of a rejection had introduced this.
- **Cause:** They reported no progress, so the attempt timed out. Its repetition then delivered rows, which cancelled the first, and met the same end.
- **Fix:** Each answered step counts as progress.
- **Cost:** A first start still waits for about 25 round trips per invalid key.
- **Test:** `TestEachStepOfASearchIsReported` in `internal/adapter`.
