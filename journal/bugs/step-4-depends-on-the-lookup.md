# A failed lookup made step 4 of a handover fence the validators

- **Found by** a model review; the manual had only a warning.
- **Symptom:** The reload waited 20 s for the lookup, and then added the list's public keys as new validators.
- **Cause:** The new node knew the accepted validators only by index.
- **Fix:** Until the lookup, it replaces those keys by the receipt's indices, which it fires already. The wait is deleted.
- **Cost:** None.
- **Test:** `TestStep4DoesNotDependOnTheLookup` in `internal/handover`.
