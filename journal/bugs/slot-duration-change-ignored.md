# A scheduled change of the slot duration was ignored

- **Found by** a model tester.
- **Symptom:** 9 of 25 events then fired outside their slot.
- **Cause:** The schedule's keys were not read.
- **Fix:** The first epoch with another duration is a parameter of the vote, and is stored. From then on nothing is published, and the node is not ready.
- **Tried:** An exit was rejected: with the epoch stored, no later process would live to hear of a postponement.
- **Cost:** No slot events from that epoch on. Misses of the last slot before it are not reported.
- **Test:** `TestNothingIsPublishedFromAScheduledChangeOfTheSlotDuration`, `TestScheduledSlotDurationIsParsed`.
- **Later:** dutyd [follows the change](../slot-schedule.md), which replaced this fix and its first test.
