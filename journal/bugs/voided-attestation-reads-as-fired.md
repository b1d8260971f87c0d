# An attestation that never fired was reported as `already_fired`

- **Found by** a model tester, from the code.
- **Symptom:** Its write failed, or a reorg fell within the commit lead. In its new slot it was `already_fired`, which the alerts ignore.
- **Cause:** Every reserved identity had that reason.
- **Fix:** The reason follows the earlier record: `reorg` if it was voided, and `history_unknown` if it is unconfirmed.
- **Rejected:** Firing it in the new slot. The voided record can be durable without its outcome, and a saved record counts as fired.
- **Cost:** None. The same duties fire.
- **Test:** `TestMovedAttestationIsAlreadyFiredOnlyAfterAFiring` in `internal/actor`.
