# Two replays ordered a slot's events differently

- **Found by** a model, in a benchmark: four orders in six replays.
- **Symptom:** The events and IDs were equal, and no cursor skipped any.
- **Cause:** A rebuild had one record for each pair of batches, and those depend on which two replicas answer first.
- **Fix:** A rebuild has one record of each type and root, sorted by validator, as the model always had.
- **Cost:** A cursor in an ended slot repeats it if a type has fired in several batches. The explanation of such a past slot lacks that
  type's `fired_at`.
- **Test:** `TestRebuildHasOneOrderWhicheverReplicasAnswer`.
