# The checker required the delivery of a record that was wiped

- **Found by** long seed 9002436, traced by a model.
- **Symptom:** `stored_not_delivered` for a subscriber that was disconnected from before a firing until after a wipe of the disk.
- **Cause:** The checker excuses a record that is lost before the subscriber reads it, but looked for the loss only from the slot's start. A clock 5 s fast had written the record before that, and the wipe came in between. No scheduler could have delivered it.
- **Fix:** That period starts earlier by the clock's lead. It is unchanged for a clock that leads by at most 2 × `max-drift`.
- **Too loose at first:** A model reviewer showed that the whole slot was excused, also a record written after the fault. The fault must now follow the record's firing.
- **Cost:** None for dutyd. The checker's exemption is longer by that lead.
- **Test:** `TestDataLossExemptsOnlyTheDeliveryOfEarlierRecords` in `internal/sim/checker`, and the plan `wipe_follows_a_firing_on_a_fast_clock`.
