# A `listen` host that did not resolve at the boot ended the service for good

- **Found by** a model tester.
- **Symptom:** The exit status was 78, after which the unit does not restart. The tester found it by reading.
- **Cause:** Every error of the address counted as an invalid setting.
- **Fix:** A failed lookup has status 1.
- **Cost:** A misspelled host name causes a restart loop, whose log names it.
- **Test:** `TestUnresolvedListenHostPermitsARestart` in `internal/daemon`.
- **Regression:** A second model tester showed that a mistyped port is a lookup error too. Only that of the host counts now.
