# A scoped token could read another tenant's block, and register its keys

- **Found by** a model's review of the manual and the code.
- **Symptom:** While a slot's proposer was unresolved, any token got its block, with the fee recipient. Registrations were forwarded as signed messages, although the signature is the relay's to check.
- **Cause:** The request for a block names no validator, and refusing it would have cost the real proposer its block.
- **Fix:** The block's own `proposer_index` decides, and then also admits the request for its envelope. Registrations and builder preferences must name the token's keys. `/eth/v1/node/identity` and `/peers` were already 403 for a scoped token, which a test now asserts.
- **Cost:** A scoped token's block is parsed once. A client must not register a key that is not listed.
- **Test:** `TestScopedClientGetsOnlyItsOwnBlockWhileProposersAreUnresolved` and `TestScopedClientSendsSettingsOnlyForItsOwnKeys` in `internal/beaconapi`.
