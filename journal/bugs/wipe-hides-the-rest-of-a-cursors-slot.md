# After a wipe, nothing reported the rest of a cursor's slot

- **Found by** a model tester.
- **Symptom:** A subscriber resumed after a slot's proposal. That slot's attestations had no event.
- **Cause:** Before a store's first start, only the slot event has `no_record`, and the cursor had passed it. A pruned or deleted log had the same effect.
- **Fix:** Such a cursor gets a `no_record` miss for each type, with the IDs of a gap. Giving them to every replay was rejected, because a replay from an old slot would have six times the events.
- **Cost:** The subscriber also gets one for a type that it had received before the wipe, as in any gap.
- **Test:** `TestCursorInsideASlotOfAWipedStoreGetsItsUnknownMisses` in `internal/actor`.
