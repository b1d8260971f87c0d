# A refuted backward step stopped firing again after two seconds

- **Found by** the property `TestIntervalContainsTrueTimeAcrossLargeSteps`, in about 1 of 3,000 cases.
- **Symptom:** After a step of -15 s the node fired on the kept clock. 1.5 s later the interval spanned both clocks again, and nothing fired until the next block.
- **Cause:** The rate check took the step for a slew, and the next check for its end, which withdraws a refutation. The head that had refuted the wall clock was no longer early by then.
- **Fix:** The rate check subtracts steps.
- **Cost:** None.
- **Test:** `TestBackwardStepStaysRefutedUntilTheNextBlock`. The property then passed 45,000 cases.
