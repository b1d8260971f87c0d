# One slow batch restarted a lookup from its first validator

- **Found by** a model tester, on real processes. It was a regression of [another fix](slow-link-starves-fetch.md).
- **Symptom:** The GET lookup of 40,000 validators takes 625 requests. With one in 200 taking 5 s, it started 11 times in 75 s, and nothing fired.
- **Cause:** A stalled attempt is repeated from the start. The repetition's second batch then cancelled every other attempt at that upstream, including the one that was hundreds of batches ahead.
- **Fix:** An attempt cancels only those of which fewer parts have arrived.
- **Regression:** A connection that had slowed down halfway then cancelled each fast repetition, as another model tester showed. An attempt no longer cancels one that was sent after its first part.
- **Cost:** A stalled attempt and its repetition both run until [one has shown that it is faster](stall-doubles-a-large-transfer.md).
- **Test:** `TestStalledAttemptAndItsRetryRunUntilTheRetryIsAhead`.
