# An unwritable marker filled the data disk

- **Found by** a model tester.
- **Symptom:** 1.2 GiB in 15 minutes at 40,000 validators.
- **Cause:** The frame was durable but the commit counted as failed, so each retry stored the whole backlog again.
- **Fix:** A distinct error releases the outcomes. While the marker fails, a commit retries it first, and stores only new outcomes.
- **Cost:** None.
- **Test:** `TestUnwritableMarkerStoresEachMissOnce` in `internal/actor`.
