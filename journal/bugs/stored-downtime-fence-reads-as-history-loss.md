# After a second restart, a downtime's fence was reported as a history loss

- **Found by** a model tester.
- **Symptom:** `/readyz` said "an earlier process lost its history", although the store was intact.
- **Cause:** A fence's cause is not stored, and that text stood for each loaded one.
- **Fix:** A loaded fence of a downtime gets that cause.
- **Cost:** None.
- **Test:** `TestStoredFenceOfADowntimeKeepsItsCause` in `internal/actor`.
