# An upstream with a slow clock stopped all firing after a reboot

- **Found by** a model tester.
- **Symptom:** Beside a sole upstream five slots behind, a right clock stayed unused.
- **Cause:** Its `Date` and heads are those of a right upstream beside a fast wall clock.
- **Fix:** The store is the further witness. One upstream whose clock puts this start before the last commit contradicts the previous process too, and does not reject the clock. Two such upstreams do.
- **Cost:** If a fast clock has committed during an outage and the process restarts before the sole upstream returns, that upstream no longer stops it. It is reported.
- **Test:** `TestSoleUpstreamWhoseDatePrecedesTheLastCommitDoesNotRejectTheClock`.
- **Open:** After a downtime longer than the upstream's error, store, heads and headers equal those of a shorter downtime with a fast clock. `TestSlowUpstreamDoesNotRejectARightClockAfterADowntimeLongerThanItsError` is an expected failure.
