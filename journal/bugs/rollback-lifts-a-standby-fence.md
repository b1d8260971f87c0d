# A rollback to 0.2.0 lifted the fence of a standby

- **Found by** a model tester.
- **Symptom:** A primary returned from a standby after a reorg, and was rolled back in that epoch. 6 of 64 validators attested twice.
- **Cause:** 0.2.0 lets no fence of a downtime bar an epoch. The rollback deletes the marker, but the primary had locked the barred epoch, which exempted 0.2.0 from that fence too.
- **Fix:** An epoch that such a fence bars is not locked. The restart model covers this, because each of its locks is optional.
- **Cost:** None: the epoch's attestations are barred anyway. In the other direction, an upgrade applies the wider rule to a fence that 0.2.0 has stored, because a standby can have attested then too. The upgrade steps say so.
- **Test:** `TestEpochThatAStandbyFenceBlocksIsNotLocked`.
