# A refuted clock step was accepted after hours

- **Found by** a model tester, by reading.
- **Symptom:** A wrong step of 4 s is refuted by `Date` headers. After about four hours the state is `accepted`, and duties fire 4 s off.
- **Cause:** The holdover's bounds widen by 200 ppm, and a wall clock inside them ended the holdover.
- **Fix:** The holdover lasts while the retained `Date` fits the holdover clock and contradicts the wall clock, also across a restart.
- **Cost:** A right clock stays `spanning` for as long as most upstreams keep its former error.
- **Test:** `TestRefutedStepStaysRefutedWhenTheHoldoverBoundsReachIt` in `internal/clock`.
