# A fence ignored a correction of its clock until that was selected

- **Found by** a model reviewer, in the restart model. It was not shown on real processes.
- **Symptom:** A second attestation between the correction of a slow clock and its selection.
- **Cause:** Only a fence of up to two slots plus 3 s of age followed an unselected clock, because a wrong step would otherwise revive it for good.
- **Fix:** While the interval spans two clocks, a fence of any age also has its end on the later one. That end is not stored, and lapses with the step.
- **Cost:** A wrong forward step of up to 8 s bars an epoch's attestations while it lasts, if a fence was requested that shortly before the epoch.
- **Test:** `TestOldFenceBlocksItsEpochOnTheLaterOfTwoClocksUntilThatIsRejected`.
