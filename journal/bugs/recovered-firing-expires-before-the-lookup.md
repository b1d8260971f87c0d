# A recovered firing expired before the first lookup

- **Found by** a reviewing model.
- **Symptom:** After a restart inside the window, a saved record was delivered as `expired` if the stored list had no lookup results.
- **Cause:** A validator that no lookup had confirmed counted as removed.
- **Fix:** The record waits for a pending lookup, like one that waits for its root.
- **Cost:** Later duties of that slot wait behind it for up to 1 s.
- **Test:** `TestRecoveredFiringWaitsForTheLookupOfItsValidators` in `internal/core/firing`.
