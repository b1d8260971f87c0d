# A scoped token read the errors of time sources

- **Found by** a model tester of the access fixes.
- **Symptom:** `clock.sources` had the text of a failed NTP request, with its addresses.
- **Cause:** The scoped status copied the clock unchanged.
- **Fix:** It clears those errors, as it does the upstreams'.
- **Cost:** None.
- **Test:** `TestScopedStatusHasNoErrorOfATimeSource` in `internal/httpapi`.
