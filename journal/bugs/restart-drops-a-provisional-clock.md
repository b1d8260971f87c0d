# A restart late in an outage dropped a provisional clock

- **Found by** a model tester, in one random run, which was not repeated after the fix.
- **Symptom:** No upstream had answered since the boot, and the process restarted two epochs after the newest head. It published no slot and fired no known sync duty until an upstream returned, although its predecessor did.
- **Cause:** A clock that no head has accepted is admitted until the end of the epoch after the newest head, and then stays in use. That use was known only in memory.
- **Fix:** The clock record holds it, in an unused bit. A newer head or a large step clears it.
- **Cost:** A restart no longer stops a fast clock that an outage has admitted.
- **Test:** `TestRestartLateInAnOutageKeepsTheProvisionalClock` in `internal/clock`.
- **Second find:** A model tester showed that a quick restart still waited 1 s for a hung upstream's vote, and lost the rest of a 2 s slot. It no longer waits: `TestQuickRestartUsesAProvisionalClockAtOnce`.
- **Open,** from the same tester: an upstream that returns after two epochs and imports old blocks stops that clock. A fast clock on both hosts gives the same inputs, and [keeping it in use was tried](clock-unused-without-blocks.md). `TestOldHeadOfASyncingUpstreamDoesNotStopAProvisionalClock` is an expected failure (`syncing-upstream-stops-a-provisional-clock`).
