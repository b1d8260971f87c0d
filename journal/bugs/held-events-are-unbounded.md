# Events that awaited the proof of the chain had no bound

- **Found by** a model, by reading.
- **Symptom:** While the genesis request hung, each event of the stream stayed in memory for two minutes, and each step visited all of them.
- **Cause:** Only a timeout removed them.
- **Fix:** The stream is closed at 256 held inputs. Probes stand in for it.
- **Cost:** None.
- **Test:** `TestStreamIsClosedWhenTooManyEventsWaitForTheProofOfTheChain` in `internal/core`.
