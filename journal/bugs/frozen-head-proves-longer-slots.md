# After a wipe, a frozen upstream with a wrong slot duration repeated duties

- **Found by** the seeds 61000044 and 63000097.
- **Symptom:** Duties fired a second time, 15 and 68 minutes after their slot.
- **Cause:** A frozen head becomes recent under slots that are too long, at a restart or while the interval covers two clocks. The wiped store had no firing to contradict that.
- **Fix:** The clock's record in the runtime directory holds one slot's start. A spec that contradicts it needs a new block that arrives on time. A new store keeps it until then, for a reboot. No head proves a duration on two clocks.
- **Cost:** The clock's record has more fields, so an earlier release ignores it. The manifest of an unbound store has the key `slot_time`.
- **Limit:** A new host on a network without a name has nothing to compare ([chain parameters](../chain-parameters.md)).
- **Test:** The scripts `frozen_head_does_not_give_a_past_slot_another_time_after_a_wipe` and `old_head_does_not_move_the_slot_ahead_after_a_wipe`, and the plans `wipe_and_step_beside_frozen_longer_slots` and `wipe_and_kill_beside_frozen_longer_slots`.
