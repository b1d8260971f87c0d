# An event for a future slot hid a reorg

- **Found by** seed 9106023, traced by a model.
- **Symptom:** Queries returned the orphan's definitions until the next event or probe.
- **Cause:** The event ended its own upstream's leases, and its roots were discarded. The other upstreams' leases went on.
- **Fix:** Another root in such an event becomes the view's rival, and ends the other leases on the old root. It still moves no head. The shrunk plan failed under 22 of 60 seeds, and now under none.
- **Regression:** At first an early `chain_reorg` set a rival too. A model tester showed that one that changed no root then lost the duties of a following outage. It only ends the leases now.
- **Cost:** A false event costs each upstream one probe. An event two or more epochs ahead names no root in use, so it contradicts none.
- **Test:** `future_head_on_another_root_ends_the_other_leases` in `internal/core/testdata/degraded_voters.txt`. `TestPlans/future_head_announces_a_reorg`.
