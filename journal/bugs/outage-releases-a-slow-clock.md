# An outage let a clock fire that early heads had stopped

- **Found by** a model tester, on the real programs.
- **Symptom:** After a reboot, early heads stopped a clock that was 14 s slow. Once the upstream had been down for two slots plus 3 s, duties fired 13 s after their slot.
- **Cause:** The verdict was computed from the present heads, which an outage, a reload and a restart discard.
- **Fix:** The clock's record keeps the offset that those heads have shown, until an upstream reports a head or the wall clock reaches it.
- **Cost:** One more field of the clock's record. If faulty upstreams stop a right clock and then go down, their outage fires no stored duties.
- **Test:** `TestClockThatEarlyHeadsHaveStoppedStaysStoppedWithoutUpstreams`.
