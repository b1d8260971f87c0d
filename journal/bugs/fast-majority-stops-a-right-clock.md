# Two fast upstreams stopped a right clock beside a healthy one

- **Found by** a model tester, on the real programs.
- **Symptom:** Two of three upstreams were 4 s fast and announced each block 2 s early. Nothing fired, although the first was healthy.
- **Cause:** Early heads with a leading `Date` outweighed a timely upstream even on an accepted clock.
- **Fix:** They do not while the wall clock is accepted and a timely upstream has reached their previous head. A frozen one does not count.
- **Cost:** A slow clock that has been accepted is not stopped while one upstream shares its error and imports each block late by as much. The alert for the `Date` headers remains.
- **Test:** `TestFastMajorityDoesNotStopAnAcceptedClockBesideATimelyUpstream`.
