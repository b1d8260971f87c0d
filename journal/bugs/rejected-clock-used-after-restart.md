# A restart, a reload or a slew made a rejected clock usable

- **Found by** a model tester.
- **Symptom:** A clock 30 slots fast, which every `Date` had rejected, moved the cursor by 30 slots.
- **Cause:** Each of those, and one failed probe, cleared the headers without starting a wait, and no header meant no objection.
- **Fix:** The rejection is in the clock record and stands until most headers support the clock. Headers outlast failures, slews and backward steps, and each start, reload and step starts the wait.
- **Cost:** A rejection by upstreams that then go down lasts until one returns or the wall clock is stepped.
- **Test:** `TestRejectedClockStaysUnusedUntilItIsCorrected`.
- **Open:** With no answering upstream, a clock two epochs fast looks like a longer downtime, after which stored duties must fire. The cursor cannot move back after the correction without repeating slots. `TestFastClockOfARebootDuringAnOutageIsNotUsed` is an expected failure.
