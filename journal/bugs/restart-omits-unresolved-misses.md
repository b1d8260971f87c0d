# Open: a restart across a deadline omits that slot's unresolved misses

- **Found by** a model tester, in a history of random faults.
- **Symptom:** The slot's event was `on_time`, its sets were unresolved, and a restart of 70 ms crossed the deadline. The stream had no duty event for it.
- **Cause:** Only the deadline publishes `unresolved`, and the downtime's report lists only the duties of known sets.
- **Fix:** In part. A replay calls the slot [`no_record`](one-range-of-complete-slots.md), and the duties are recorded if their set arrives within a slot of the start.
- **Not built:** A record without validators for each such type and slot of a downtime, for lack of time. It needs a bound for long downtimes.
- **Cost:** None.
- **Test:** The expected failure `TestRestartAcrossADeadlineReportsUnresolvedDuties` in `scheduler`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
