# Open: a slew inside `max-drift` delays slots after an earlier correction

- **Found by** long seed 9300599, traced by a model.
- **Symptom:** A slot event and its proposal came 1.8 s into the slot, with status `on_time`. The clock was inside `max-drift`.
- **Cause:** The clock had been accepted during a fast correction, while it was still about 1.4 s slow. The record of that offset follows the wall clock only at the rate error. Eleven minutes later a small slew was over 1 s from it, and counted as a large step. The interval then spans both clocks until the next block, and a slot is due once it has started on both.
- **Failed attempt:** A model moved the record to the wall clock once, at the end of a slew during which it was selected. The plan passed, and so did the clock's tests. But a correction that overshoots by 0.9 s has the same inputs, and there the older offset is the right one. After a wrong step the kept interval then began 0.4 s after true time, and a further 0.95 s was accepted without a vote. Firing before the slot, which a successor repeats, is worse than firing late inside it, so it was not kept.
- **Not built:** Moving the record whenever a slew ends, or selecting the wall clock by `Date` headers alone. A series of slews that the upstream shares could then move the clock any distance.
- **Cost:** None; nothing has changed.
- **Test:** `TestLimits/slew_follows_a_corrected_clock` is expected to fail.
