# A sync committee's renewal missed a member of another branch

- **Found by** a model's review of the renewal, by reading.
- **Symptom:** Two branches' committees can share their first members. If the event of a reorg between them understated its depth, a validator that only the new one has stayed `not_assigned` until the period's end.
- **Cause:** The renewal asks only for the known members.
- **Fix:** After a change of the attestations' root, the next renewal names all validators. So the old committee lasts for at most two epochs, as without that shortcut.
- **Cost:** One whole sync request after such a reorg.
- **Test:** `TestSyncCommitteeIsRenewedForAllValidatorsAfterAReorg`.
