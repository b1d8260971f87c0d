# A restart late in an outage dropped a provisional clock

- **Found by** a model tester, in one random run, which was not repeated after the fix.
- **Symptom:** No upstream had answered since the boot, and the process restarted two epochs after the newest head. It published no slot and fired no known sync duty until an upstream returned, although its predecessor did.
- **Cause:** A clock that no head has accepted is admitted until the end of the epoch after the newest head, and then stays in use. That use was known only in memory.
- **Fix:** The clock record holds it, in an unused bit. A newer head or a large step clears it.
- **Cost:** A restart no longer stops a fast clock that an outage has admitted.
- **Test:** `TestRestartLateInAnOutageKeepsTheProvisionalClock` in `internal/clock`.
