# A host could start a duty after its slot if the daemon was on another host

- **Found by** a model tester.
- **Symptom:** `RecordStart` permitted duties 202 ms after the slot's end, with a daemon under `--max-drift 100ms` and a client that was 450 ms slow. After a step of the daemon's clock by 60 s, the check had no effect.
- **Cause:** The client returned the daemon's `Deadline`, which is on the daemon's clock, unless it had passed.
- **Fix:** It returns the earlier of that and the slot's end minus `MaxDrift`. If that would leave under 100 ms, it converts the slot's end by the daemon's clock.
- **Cost:** On the daemon's host with time sources, `Deadline` is up to `MaxDrift` earlier.
- **Test:** `TestDeadlineIsNoLaterThanIsSafeOnThisHost` in `client`.
