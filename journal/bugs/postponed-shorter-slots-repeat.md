# A change to shorter slots that did not take place fired duties early, and again after a wipe

- **Found by** the plans of `experiments/parameterplans`.
- **Symptom:** The vote's winner announced shorter slots, and the chain kept the former ones. Duties fired ever earlier. After the spec's correction and a wipe, those slots fired again.
- **Cause:** A change that was adopted before its epoch was never tested against the heads, and the fence of a history loss covers only the present.
- **Fix:** The cursor stops once heads arrive on time only under another schedule. After a history loss it also waits for the end of the epoch that the former schedule had reached, which the clock's record holds. The manifest keeps the conflict (`schedule_conflict`), because a restart moved the cursor before the first head arrived. A new store binds a past change only with a head that fits it exactly.
- **Cost:** That wait of up to two epochs. After a real change, the clock's record is written once per epoch.
- **Limit:** Duties fire early until the lead is two slots plus 3 s, and for as long as no block arrives.
- **Test:** The scripts `heads_that_keep_the_former_slot_duration_stop_the_slots`, `first_start_publishes_no_slot_under_a_change_that_no_head_fits` and `slots_that_fired_under_a_postponed_change_do_not_fire_again_after_a_wipe`.
