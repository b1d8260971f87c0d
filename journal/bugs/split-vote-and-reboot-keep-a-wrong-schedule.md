# A split vote chose a wrong slot schedule, and a reboot lost the slot that it had reached

- **Found by** the remaining failures of `experiments/parameterplans`.
- **Symptom:** The first of three upstreams won with a change that the other two lacked, because those differed in a later one. After a corrected schedule, a reboot and then a wipe, slots fired again.
- **Cause:** The vote compared whole schedules. A bound store left the reached slot to the clock's record, which a reboot deletes.
- **Fix:** The vote decides each difference, the earliest first. After a change of the slot duration, the manifest keeps the slot time too.
- **Cost:** Up to one more write of the manifest per epoch after such a change.
- **Test:** The scripts `upstreams_that_differ_in_a_later_change_outvote_an_earlier_one` and `reboot_keeps_the_slot_time_of_a_postponed_change_for_a_later_wipe`.
