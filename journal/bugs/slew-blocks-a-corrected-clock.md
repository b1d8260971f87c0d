# A slew after a correcting step kept a right clock unconfirmed

- **Found by** a model tester, on the real programs.
- **Symptom:** After a machine's pause of 36 s, the time daemon slewed a remainder of 200 ms away at 500 ppm. Nothing fired for those 400 s.
- **Cause:** Any slew in the direction of the holdover clock overruled the vote, however far away that clock was. The discard of a clock that was never accepted had the same condition.
- **Fix:** A slew of at most `max-drift` since the step does not count if an upstream's `Date` or head excludes the holdover clock.
- **Tried:** Requiring a timely upstream would take two more blocks after a pause. A `Date` alone would accept a wrong step that the upstream shares, once a long slew has made its head current.
- **Cost:** A wrong step that the upstreams share can also be accepted after its first second, until `max-drift` has been slewed.
- **Test:** `TestSlewOfARemainderDoesNotDelayTheAcceptanceOfARightStep`. `TestLongSlewTowardsTheHoldoverClockIsNotAccepted` guards the other side.
