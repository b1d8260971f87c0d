# A new store bound slot times that no majority or head supported

- **Found by** a model that tested the fixes of the chain parameters on real processes.
- **Symptom:** Beside two healthy upstreams, a first start took the first one's postponed change, and fired 20 events before their slot (release 0.4.0: one). On a named network, beside an upstream that was a day behind, it discarded a real change, and published slots that were 20,003 slots old as live (no release did).
- **Cause:** Two upstreams counted as a majority although their schedules differed. A named network without its unproven change counted as proven.
- **Fix:** The majority must agree on the current slot's time. Without the announced change, a named network needs a new block on time.
- **Cost:** A wait of up to 3 s if a spec has a past change and no majority has answered.
- **Test:** The scripts `first_start_waits_for_a_majority_with_the_same_slot_times` and `named_network_publishes_no_slot_without_a_change_that_an_old_head_cannot_prove`.
