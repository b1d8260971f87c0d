# A full disk turned `fired` records into `unconfirmed`

- **Found by** a model tester.
- **Symptom:** Records that `dutyd records` had printed as fired were unconfirmed after a clean stop.
- **Cause:** Each call overwrote the one frame of the outcomes file. A longer frame was cut short after it had replaced the old one.
- **Fix:** Outcomes are appended. The file starts again only after a commit, with the firings in a frame of their own.
- **Still open:** A kill or a power loss between a delivery and the write of its outcome. The store is then the same as after a kill just before the delivery, so no reader can tell; writing `fired` first would claim firings that nobody received. `TestFiringThatIsDeliveredBeforeAKillIsStoredAsFired` shows it, and `TestKillLeavesNoEvidenceOfADelivery` that both directories have the same bytes in the two cases. A claimed firing would also silence the alert for a lost proposal.
- **Cost:** None.
- **Test:** `TestFailedAppendKeepsTheEarlierOutcomes` in `internal/store`.
