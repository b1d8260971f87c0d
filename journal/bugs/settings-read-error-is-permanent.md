# A read error of a settings file stopped the service for good

- **Found by** a model tester.
- **Symptom:** `EIO` on the configuration, token or headers file exited with 78, after which the unit does not restart.
- **Cause:** [The earlier fix](list-read-error-is-permanent.md) covered only the validator list.
- **Fix:** `EIO` and `ESTALE` exit with 1 wherever they arise.
- **Cost:** None.
- **Test:** `TestServiceIsRestartedAfterAReadErrorOfASettingsFile` in `cmd/dutyd`.
