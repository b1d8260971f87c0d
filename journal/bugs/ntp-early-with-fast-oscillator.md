# Right NTP sources made proposals early beside a fast oscillator

- **Found by** a model tester.
- **Symptom:** At 2,000 ppm, proposals came up to 27 ms before their slot.
- **Cause:** Measurements were extrapolated at ±200 ppm, also after the next one had refuted that.
- **Fix:** `Earliest` is also extrapolated on the monotonic clock, whose rate the time daemon corrects. After a contradiction, it is also extrapolated at the measured rate.
- **Failed attempt:** That rate first widened the source's own bounds. A server that had stepped then came to overlap another, and two sources formed a majority that neither had measured: a proposal was 3 ms before its slot in long seed 2000045, and a sync message 40 ms before its due time in 2000028. Making such a source unavailable until its next poll fixed both, but ignores a corrected server for that long.
- **Cost:** Until the next poll, a proposal waits longer by a backward slew or by the size of a contradiction, at most as long as without sources.
- **Test:** `TestEarliestPrecedesTrueTimeWithAFastOscillator`, `TestSourceThatHasSteppedDoesNotComeToAgreeWithAnother`.
