# A read error of the validator list stopped the service for good

- **Found by** a model tester.
- **Symptom:** From reading: the start exited with 78, after which the unit does not restart.
- **Cause:** Every error of the list counted as an invalid setting.
- **Fix:** `EIO` and `ESTALE` exit with 1. A missing file still exits with 78, because it is usually a wrong path.
- **Cost:** None.
- **Test:** `TestReadErrorDoesNotMarkTheListAsInvalid` in `internal/daemon`.
