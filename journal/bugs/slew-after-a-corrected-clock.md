# Open: a slew inside `max-drift` delays slots after an earlier correction

- **Found by** long seed 9300599, traced by a model.
- **Symptom:** A slot event and its proposal came 1.8 s into the slot, with status `on_time`. The clock was inside `max-drift`.
- **Cause:** The clock had been accepted during a fast correction, while it was still about 1.4 s slow. The record of that offset follows the wall clock only at the rate error. Eleven minutes later a small slew was over 1 s from it, and counted as a large step. The interval then spans both clocks until the next block, and a slot is due once it has started on both.
- **Considered, not built:** Moving the record when a slew ends. A series of slews could then move the clock any distance without a vote.
- **Cost:** None; nothing has changed.
- **Test:** `TestLimits/slew_follows_a_corrected_clock` is expected to fail.
