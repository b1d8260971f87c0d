# A read error of a settings file stopped the service for good

- **Found by** a model tester.
- **Symptom:** `EIO` on the configuration, token or headers file exited with 78, after which the unit does not restart.
- **Cause:** [The earlier fix](list-read-error-is-permanent.md) covered only the validator list.
- **Fix:** Every system error exits with 1, except those that show a wrong path.
- **Tried:** Only `EIO` and `ESTALE`. A second model tester showed `ETIMEDOUT` and four more.
- **Cost:** None.
- **Test:** `TestServiceIsRestartedAfterAReadErrorOfASettingsFile` in `cmd/dutyd`, and `TestOnlyAnInvalidPathPreventsARestart` in `internal/daemon`.
