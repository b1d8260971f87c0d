# A head that was early on both clocks refuted the right one

- **Found by** short seed 7600641, traced by a model.
- **Symptom:** A proposal fired 0.9 s before its due time, and the following duties up to 1.8 s early.
- **Cause:** The only upstream's clock was 1.65 s fast. A correcting slew passed that time, which was accepted, and the `Date` headers then kept it against the right wall clock. The interval rightly spanned both, until the upstream announced a block 1,000 slots ahead. That was early on the wall clock, which counted as its refutation.
- **Fix:** A head refutes the wall clock only if it is not early on the kept clock too.
- **Cost:** After such a head, the interval spans both clocks until the next block.
- **Test:** `TestHeadThatIsEarlyOnBothClocksDoesNotRefuteACorrection`, and the plan `drawn/future_head_follows_a_slewed_correction`.
