# The last firing of a fast clock was delivered again after a power loss

- **Found by** long seed 9001600, traced by a model.
- **Symptom:** A clock that was 96 s fast fired a sync message early. After the correction and a reboot, it fired again in its true slot, under the same ID.
- **Cause:** An outcome becomes durable with the next commit. The cursor waited for true time, so none followed, and the power loss left the record undecided. A start fires such a record, and relied on the reboot's fence to bar it. That fence ends with the present slot, and the record's was 11 slots later.
- **Wrong guess:** A regression of the fences. The rule is as old as the recovery of records.
- **Fix:** A recovered record stays `unconfirmed` after a history loss, and whenever its slot follows the start's.
- **Rejected:** Storing that outcome at the start. An event of a later epoch makes the store expire the current epoch's fences.
- **Limit:** A second, quick restart inside that very slot delivers the record again under its ID, as after any kill.
- **Cost:** None with clocks inside `max-drift`, where the fence bars the same records.
- **Test:** `TestFiringOfAFastClockIsNotRepeatedAfterAPowerLoss` in `internal/actor`, and the plan `power_loss_follows_a_firing_on_a_fast_clock`.
