# The checker counted one record twice after its outcome was lost

- **Found by** long seed 9106284, traced by a model.
- **Symptom:** `fired_twice` between two listings of the store. The stream had one firing.
- **Cause:** A record that was saved ahead fired without a validator that had just been removed. A corruption later destroyed that outcome, so the next listing showed the record as `unconfirmed`, with both validators. The checker merged such listings only in the opposite order.
- **Fix:** It merges them in either order, if the removed validators are listed as voided beside the firing.
- **Too loose at first:** A model tester showed that it also hid a real second record. It now merges only if the later listing lacks the firing.
- **Test:** `TestLostOutcomeMergesOnlyIfItsOtherValidatorsWereVoided` in `internal/sim/checker`.
- **Open:** A second `unconfirmed` record with exactly the validators of a firing is merged with it, as it was before.
