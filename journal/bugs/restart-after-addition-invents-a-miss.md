# A restart just after an addition recorded a miss from before it

- **Found by** a model tester.
- **Symptom:** A proposal of a slot that had closed before its validator was added was stored and logged as `downtime`.
- **Cause:** The report applied the stored list to the last commit's slot.
- **Fix:** It leaves out the validators whose fence of an addition follows the slot's deadline.
- **Cost:** None.
- **Test:** `TestValidatorThatIsAddedAfterADeadlineHasNoMissInThatSlot` in `internal/actor`.
