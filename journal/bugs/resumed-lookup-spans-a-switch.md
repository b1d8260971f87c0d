# A resumed lookup kept the batches of another chain

- **Found by** a model's review of the code, and confirmed by a test.
- **Symptom:** A lookup or a sync request that failed after some batches was resumed after its upstream had served another chain, and its rows were used.
- **Cause:** The checks for a switch compared the time of the last attempt, although the first one had fetched the saved batches.
- **Fix:** They compare the time of the first batch.
- **Not built:** Doing the same for a pause of the process. Pauses on a busy host could then starve a rate-limited lookup, and a switch in a pause still closes the stream.
- **Cost:** A resumed lookup is repeated once if the stream has closed since its first batch, as an uninterrupted one is.
- **Test:** `TestResumedLookupIsRepeatedAfterAPossibleSwitch` in `internal/core`.
