# A resumed stream had the downtime's unverified misses

- **Found by** a model tester.
- **Symptom:** Before Fulu, a subscriber that resumed at once received 19 misses. A later replay had 21, with two proposals. After a reorg it received the orphaned duties.
- **Cause:** The report was readable before the upstreams had answered, and a cursor never returns to a slot.
- **Fix:** Cursors wait at the downtime's slots until the report is verified, but only while a fence bars every duty. A downtime of 1 s or more has such a fence for at least 1 s.
- **Second fix:** A model's review found that a stream whose `to_slot` had passed did not wait, and so could receive the orphaned duties. It waits too, so `dutyd quorum` can take up to a slot longer after an operator's start (`TestCursorWithAnEndedRangeWaitsAtBlockedSlots` in `internal/eventlog`).
- **Open:** The upstreams answer after the fence has ended. Slots are delivered in order, so a longer wait would delay firings.
- **Cost:** A resuming subscriber receives the start's fenced slots that much later, in an outage as `missed`.
- **Test:** `TestResumedStreamHasProposalsThatCouldNotBeFetchedAhead` and the expected failure `TestResumedStreamHasProposalsThatResolveAfterTheFence` in `scheduler`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
