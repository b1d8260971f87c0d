# A gateway omitted a miss in an epoch's last slot

- **Found by** replica seed 130000054.
- **Symptom:** One replica was cut off, and one on an orphaned branch. The third had announced an attestation, and then reported it with the
  reason `reorg`. The gateway sent no event.
- **Cause:** One replica's `reorg` was dropped, because it can stand for an attestation that the others have fired in another slot.
- **Fix:** It is not dropped if that replica's upcoming notice has named the duty for this slot. Two complete replicas still outvote it.
- **Cost:** None.
- **Test:** `TestAnnouncedDutyThatOneReplicaMissesAfterAReorgIsReported`, and the plan of this name.
