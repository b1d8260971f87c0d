# A reload at peak load made other validators' duties expire

- **Found by** a model tester.
- **Symptom:** With 400,000 validators, 10,000 streams and 2 s slots, four reloads let 24,027 duties expire. A loop of reloads at 1,000,000 let a third of the events expire.
- **Cause:** Parsing, building and storing the list ran at normal priority, and its garbage collections fell into the deliveries. After an addition, each slot's batch also compared the whole list with the epoch's lock.
- **Fix:** That work is [paced](../reload-priority.md): it pauses from before each due time until the deliveries have ended. The lock is searched only for the batch's rows.
- **Cost:** A reload at peak load takes about twice as long, and a removal's wait for its commit is 2 µs longer per validator.
- **Test:** `TestReloadGivesWayToTheDueTimeOfManySubscriptions` in `scheduler`, and `TestReplacementOfALongListEndsAtAnyPart` in `dutyset`.
