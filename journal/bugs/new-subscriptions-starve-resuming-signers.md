# New subscriptions kept resuming signers behind

- **Found by** a model tester, with replicas 1, 20 and 25 ms away.
- **Symptom:** After a gateway's downtime of 5 slots, another client opened 40 live streams a second. 400 resuming signers lost about 500 of
  566 attestations.
- **Cause:** Each subscription discarded every undecided slot, so each waiting cursor rebuilt it. [An
  addition](added-validators-replay-as-unconfirmed.md) had made all slots undecided.
- **Fix:** A subscription discards only the slots that it reads.
- **Cost:** None. Frequent replays of the same undecided slots still have that effect.
- **Test:** `TestUndecidedRebuildOutlastsASubscriptionOfOtherSlots`.
