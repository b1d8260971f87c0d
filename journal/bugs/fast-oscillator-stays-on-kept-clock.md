# A fast oscillator kept the node on the kept clock

- **Found by** a model tester.
- **Symptom:** With an exact wall clock, all firings preceded their slot by a growing amount.
- **Cause:** The time daemon's frequency correction added up to a large step, and the way back required a wall clock within 200 ppm of the counter.
- **Fix:** Headers that contradict the kept clock and fit the wall clock select it at any rate. Until then the interval spans both.
- **Cost:** None measured.
- **Test:** `TestRightWallClockIsSelectedAgainBesideAFastOscillator`.
