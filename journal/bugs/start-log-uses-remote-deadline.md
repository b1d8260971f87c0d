# `StartLog` dropped timely firings of a daemon on another host

- **Found by** a model tester.
- **Symptom:** The client returned 6 of 6 aggregations as `fired`, and `RecordStart` permitted none.
- **Cause:** The client had read the daemon's clock, but left `Deadline` on that clock.
- **Fix:** The client converts a `Deadline` that has passed only on its own clock.
- **Cost:** That field can differ between two clients.
- **Test:** `TestDeadlineThatHasPassedOnlyLocallyIsConverted` in `client`.
