# Open: an upgrade bars the rest of an epoch that began in a downtime of 0.2.0

- **Found by** a model.
- **Symptom:** 0.2.0 was down across an epoch's start, and attested after its return. After an upgrade in that epoch, the remaining attestations are `missed`.
- **Cause:** The stored fence is judged by the present rule, under which such a downtime bars the epoch.
- **Why it stays:** The store is the same whether nothing ran in that downtime, or a standby [attested under a root that this node never saw](standby-second-attestation.md). Exempting the fences of 0.2.0 would repeat those attestations. Its lock is no proof either, because it was written after the downtime.
- **Cost:** One operator's attestations for the rest of one epoch, once. The upgrade steps avoid it.
- **Test:** `TestUpgradeKeepsTheAttestationsOfAnEpochThatBeganInADowntime` is expected to fail.
