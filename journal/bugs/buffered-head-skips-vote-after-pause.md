# An old buffered event ended the wait for the vote after a pause

- **Found by** a model tester.
- **Symptom:** After a pause of 3.7 slots across a reorg, the orphaned proposal and 26 attestations fired before any probe was answered.
- **Cause:** One head event had reached the socket early in the pause. Its expired lease made the view lapsed instead of awaited, as in an outage.
- **Fix:** An event that is too old for a lease leaves an ended lease as it is.
- **Cost:** Beside an upstream that only sends late events, a duty can wait 1 s.
- **Test:** `old_buffered_event_does_not_end_the_wait_for_the_vote_after_a_pause` in `internal/core/testdata/contradictions.txt`.
