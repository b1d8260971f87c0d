# The renewal of a long list's lookup paused the firings

- **Found by** a model tester.
- **Symptom:** With 1,000,000 public keys, firings paused for about 0.4 s when the upstream of the lookup was outvoted.
- **Cause:** The actor built the list without lookup results, which sorts all keys.
- **Fix:** The request carries a placeholder, and its executor builds that list once. It also compares the keys of the sets in use with the result. The pause was not measured again on real processes.
- **Cost:** None. The actor still compares the two lookups' keys, in one sequential pass.
- **Test:** `TestRenewalOfTheLookupStartsWithoutWorkPerValidator`.
