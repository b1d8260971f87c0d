# A root of an empty epoch became final a probe too late

- **Found by** seed 7300183, traced by a model.
- **Symptom:** Without events, duties fired up to 12 s late. The plan failed at 10 of 40 latencies.
- **Cause:** The root must persist for a lease, but the renewal comes 2 to 3 s before that, so it took two renewals.
- **Fix:** A probe is sent when that time has passed. None of the 40 fails.
- **Cost:** One probe.
- **Test:** `TestPlans/root_of_an_empty_epoch_without_events`.
