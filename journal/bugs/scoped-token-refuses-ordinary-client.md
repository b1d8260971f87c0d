# A scoped token refused requests of ordinary clients

- **Found by** a model tester.
- **Symptom:** Once a client had the index of a new deposit, all of its duty and fee recipient requests were 403 until dutyd's next lookup. Builder preferences and the topics of slashings were always 403.
- **Cause:** An index that the list did not have counted as another tenant's. The tables lacked that route and those topics.
- **Fix:** If the token's clusters have an unconfirmed key, the unknown indices are looked up on the winning branch. The tables have the route and the topics.
- **Cost:** One lookup for each such request.
- **Test:** `TestScopedClientCanUseAnIndexBeforeTheSchedulersLookup` and `TestScopedClientSendsSettingsOnlyForItsOwnKeys` in `internal/beaconapi`.
