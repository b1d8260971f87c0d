# The status reported added validators after a reorg and a downtime

- **Found by** a model tester.
- **Symptom:** `/readyz` says "added validators are fenced" until the epoch ends, although none was added.
- **Cause:** Every fence of some validators counted as an addition, also that of moved attestations.
- **Fix:** That fence has only its own reason, which ends with the last attestation that it blocks.
- **Cost:** None.
- **Test:** `TestFenceOfMovedAttestationsIsNotReportedAsAnAddition` in `internal/actor`.
