# Right NTP sources made proposals early beside a fast oscillator

- **Found by** a model tester.
- **Symptom:** At 2,000 ppm, proposals came up to 27 ms before their slot.
- **Cause:** Measurements were extrapolated at ±200 ppm, also after the next one had refuted that.
- **Fix:** `Earliest` is also extrapolated on the monotonic clock, whose rate the time daemon corrects. After a contradiction, the rate bounds include the measured rate.
- **Cost:** Until the next poll, a proposal waits longer by a backward slew or by the size of a contradiction, at most as long as without sources.
- **Test:** `TestEarliestPrecedesTrueTimeWithAFastOscillator`.
