# A gateway explained delivered duties as `unknown`

- **Found by** a model tester: 1,267 of 35,324 duties.
- **Symptom:** Each duty of the slot in progress, or of one in which a stream began or ended, had the delivery `unknown`.
- **Cause:** A gateway's IDs have no order, so only whole slots counted.
- **Fix:** A duty counts if it lies between the stream's first and last event in the slot's records. That needs the slot in memory, or a
  rebuild whose order is known.
- **Cost:** None. A duty outside that range is still `unknown`.
- **Test:** `TestExplanationOfTheSlotInProgressHasItsDeliveries`.
