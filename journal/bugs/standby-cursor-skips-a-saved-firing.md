# A subscriber that returns from a standby skips a firing that the primary had saved

- **Found by** seed 7500736, traced by a model. It has been shown only in virtual time.
- **Symptom:** The primary was killed between a commit and its delivery. A standby ran for 839 ms and reported those duties as `missed`. The primary returned in the same slot, and the subscriber never received the saved firing.
- **Cause:** Probably the subscriber's cursor, which now names the standby's event and lies after that firing's ID.
- **Wrong guess:** A regression of the downtime's reports. The reduced plan fails with 13 of 30 seeds at `5bc13b2`, and 17 at `b12745f`.
- **Not fixed:** A subscriber that did receive the firing before the kill returns with the same cursor. Sending it again would be a second delivery for that one.
- **Cost:** None.
- **Test:** The plan `standby_runs_inside_the_slot_of_a_kill` in `TestLimits` is expected to fail.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
