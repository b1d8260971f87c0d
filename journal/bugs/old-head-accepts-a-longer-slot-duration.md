# An old head accepted a slot duration that was too long

- **Found by** long seed 9105065, traced by a model.
- **Symptom:** A corruption lost the spec, and the sole upstream, frozen for 330 slots, reported 24 s slots instead of 12 s. Duties of an hour earlier fired again.
- **Cause:** A majority's duration needed only a past head and the current epoch's proposers. Those prove nothing against a duration that is too long: its current epoch has ended, so every upstream serves it.
- **Fix:** That head must be of the current or the previous epoch under the duration.
- **Limit:** A head whose age matches the wrong duration to within two epochs equals a right spec.
- **Cost:** A store without a spec waits for the next block if the chain has had none for two epochs, unless `--network` names the slot duration.
- **Test:** The plan `frozen_upstream_reports_a_longer_slot_duration`.
