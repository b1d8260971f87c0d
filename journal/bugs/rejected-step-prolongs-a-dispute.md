# A rejected clock step prolonged a dispute

- **Found by** a model tester.
- **Symptom:** A minority forked while the clock was an hour ahead, and queries stayed unresolved for 28 slots.
- **Cause:** The dispute lasted until the winners had a head after the slot of the wrong clock.
- **Fix:** The recorded slots move back with the clock's.
- **Cost:** None.
- **Test:** `conflict_with_that_begins_during_a_rejected_clock_step_ends_with_the_next_block` in `internal/core/testdata/recovery.txt`.
