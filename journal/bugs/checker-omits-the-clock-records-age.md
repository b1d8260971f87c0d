# The checker omitted the age of the clock record from the kept clock's interval

- **Found by** long seed 1009790, traced by a model.
- **Symptom:** `fired_before_due` by 3.6 ms, at 2 s slots with time sources. The firing was inside its slot, and within `max-drift` of its true due time.
- **Cause:** A primary returned during a rejected step, and continued the kept clock from a record that is written once a minute. Its interval had widened by up to 12 ms before the step, from which the checker counted.
- **Fix:** After a restart, the checker adds that minute. dutyd is unchanged.
- **Cost:** After a restart on a kept clock, the checker accepts a firing that is up to 12 ms earlier.
- **Test:** The plan `primary_continues_the_holdover_clock_from_an_old_record`.
