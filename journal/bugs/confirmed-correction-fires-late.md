# A large correction was rejected although the time sources confirmed it

- **Found by** a model that reviewed the known issues.
- **Symptom:** After a correction of 60 s that the upstreams lacked, duties kept firing after their slot.
- **Cause:** Heads that are current on the kept clock refuted a wall clock that is far ahead, but a slow upstream holds back its blocks.
- **Fix:** Such a wall clock stays in the interval while the time sources' majority fits it, and not the kept clock.
- **Cost:** If the time daemon and the sources follow the same wrong servers, nothing fires until they are corrected.
- **Test:** `TestCorrectionOfOver8SecondsThatTheSourcesConfirmStaysInTheInterval`.
