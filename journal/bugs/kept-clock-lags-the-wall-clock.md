# The kept clock had an error that the wall clock had lost

- **Found by** the seeds.
- **Symptom:** A clock was accepted while 0.85 s slow, and slewed to true time. A later rejected step returned to the slow clock, and duties fired after their slot.
- **Cause:** The kept clock was the record, which follows the wall clock at only 200 ppm so that slews add up to a step.
- **Fix:** The record also holds the wall clock's last steady setting, and the kept interval spans both.
- **Cost:** For up to 83 minutes after a small step or slew, a kept interval is wider by what the record has yet to follow. The clock record has four more fields; the shorter one still opens.
- **Test:** `TestKeptClockCoversTheWallClocksLastSetting`, and the plan `holdover_clock_has_the_error_of_an_earlier_slew`.
