# A standby that had stored no set attested again after a reorg

- **Found by** the restart model, and reproduced on the real actor.
- **Symptom:** A standby runs across an epoch's start without a fetch. The primary returns with its marker and attests. After a reorg, the standby returns with its marker and attests again.
- **Cause:** The fence of a downtime inside an epoch names the moved attestations by the stored sets, and there was none.
- **Fix:** Such a downtime blocks the epoch, if the store has an earlier fence of that epoch or of the two before. Without one, no other node can have stored a root of that epoch.
- **Cost:** Two starts within three epochs, with no set of the current epoch in between, lose that epoch's attestations.
- **Test:** `TestDowntimeWithoutAStoredSetBlocksItsEpochOnlyAfterAnEarlierFence` in `internal/actor`, and the model's cases "both keep markers".
