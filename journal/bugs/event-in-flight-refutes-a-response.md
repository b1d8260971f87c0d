# An event in flight verified a root that a response had contradicted

- **Found by** long seed 2000000, traced by a model.
- **Symptom:** Two reorgs were 20 ms apart. A response named the second one's root, the first one's `chain_reorg` arrived 3 ms later, and queries returned the orphaned proposers again.
- **Cause:** An event is dated by its arrival, so it always counted as newer than a response.
- **Fix:** For 50 ms after a response has named a rival, no event confirms the view's root. The probe that the rival starts decides.
- **Cost:** Beside a frozen backend, such an event no longer saves that probe.
- **Test:** `event_in_flight_does_not_refute_a_response_with_another_root` in `internal/core/testdata/contradictions.txt`.
