# Open: a restart late in an outage drops a provisional clock

- **Found by** a model tester, in one random run. A unit test shows the cause that was read from the code.
- **Symptom:** No upstream has answered since the boot, and the process restarts two epochs after the newest head. It publishes no slot and fires no known sync duty until an upstream returns, although its predecessor did.
- **Cause:** A clock that no head has accepted is admitted until the end of the epoch after the newest head, and then stays in use. That use is known only in memory.
- **Fix:** None was tried, for lack of time. The clock record would have to hold the use, and lose it when a head refutes the clock.
- **Test:** The expected failure `TestRestartLateInAnOutageKeepsTheProvisionalClock` in `internal/clock`.
