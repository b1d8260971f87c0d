# A buffered stream's old events overrode a newer response

- **Found by** seed 9300768, traced by a model.
- **Symptom:** Answers were stale for 30 ms during a flush of several reorgs.
- **Cause:** A flush was recognized only if a header had overtaken the stream. Here a duty response had, and the next old event granted a lease.
- **Fix:** A response that contradicts an event within 50 ms marks a flush too.
- **Cost:** Two reorgs within 50 ms can cost a further probe.
- **Test:** `response_that_contradicts_a_flush_outdates_its_later_events` in `internal/core/testdata/degraded_voters.txt`.
