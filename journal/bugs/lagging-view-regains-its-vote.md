# An upstream that was 9 slots behind won a tie between two probes of the other

- **Found by** seed 9102947, traced by a model.
- **Symptom:** An orphaned proposal fired.
- **Cause:** The other had no events, so its known head was two slots old, and the lag seemed to be 7.
- **Fix:** A head that is 8 slots old is behind a validated view that has kept the root in use by a later block.
- **Cost:** None seen.
- **Test:** `TestPlans/orphan_is_replayed_beside_an_upstream_without_events`.
