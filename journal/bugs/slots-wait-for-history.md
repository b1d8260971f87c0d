# No slot was published if the disk stalled right after a start

- **Found by** the seeded simulation.
- **Symptom:** The slots arrived as `missed` when the stall ended.
- **Cause:** The history was read only once the chain and the clock were known, and the first event needs it.
- **Fix:** It is read with the rest of the store, from the epoch of the wall clock or of the last commit. Only a clock that is corrected to an earlier slot, or a store without a spec, needs a later read.
- **Rejected:** Publishing slots without the history. Their IDs must follow the stored ones.
- **Still open:** [A start that cannot read its store at all exits](start-exits-on-read-error.md).
- **Cost:** That read no longer overlaps the first probe.
- **Test:** `TestSlotsArePublishedIfTheDiskStallsRightAfterAStart` in `internal/actor`, and the plan `disk_stalls_before_the_history_is_read`.
