# Settings without a firing window restarted the service forever

- **Found by** a model tester.
- **Symptom:** Under systemd, `--max-drift=5s` on 12 s slots exited with 1 instead of 78.
- **Cause:** The check needs the spec, so `Run` returns its error, and the daemon marked that as transient.
- **Fix:** The error wraps `dutytable.ErrNoWindow`, which the daemon treats as an invalid setting. `READY=1` still precedes it, because a start does not wait for an upstream.
- **Cost:** None.
- **Test:** `TestServiceIsNotRestartedWithSettingsThatLeaveNoWindow` in `cmd/dutyd`.
