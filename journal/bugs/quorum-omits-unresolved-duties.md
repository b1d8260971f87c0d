# `dutyd quorum` omitted duties that no operator had resolved

- **Found by** a model tester.
- **Symptom:** After an outage of all beacon nodes, 100 lost duties were not listed.
- **Cause:** It iterated over an event's validators, and an `unresolved` event has none.
- **Fix:** Such a slot and type gets one row without validators.
- **Rejected:** A row per cluster: 1.6 million for 10,000 clusters and one epoch.
- **Cost:** That row is never `certain`, since the slot may have had no duty.
- **Test:** `TestDutiesWithoutQuorum` in `internal/inspect`.
