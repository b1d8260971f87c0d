# A fence was dated by a slow wall clock although the clock record had survived

- **Found by** the audit, by a model.
- **Symptom:** After a wipe with a clock 3.4 s slow, a proposal fired twice.
- **Cause:** The process selected the wall clock, and dated its fence by that alone. The previous process had fired on the kept clock.
- **Fix:** The record keeps the latest time that any replaced clock of this boot has shown while in use, and `GetLatestAt`, which dates fences, never returns less.
- **Cost:** A fence after a backward correction lasts until the new clock reaches that time.
- **Test:** `TestFenceTimeCoversTheClockThatABackwardStepReplaced`.
- **Second find:** A model tester repeated a proposal on a standby that was 3 s slow, and was corrected while its upstream was down. A fence of the last two slots plus 3 s now moves before the wall clock is selected: `TestCorrectionMovesANewFenceBeforeItIsSelected`.
