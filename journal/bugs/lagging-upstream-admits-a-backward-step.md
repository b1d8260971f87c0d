# A lagging upstream made a wrong backward step the clock in use

- **Found by** long seed 9101582, and a model that reviewed the known issues.
- **Symptom:** Duties fired after their slot.
- **Cause:** An old head is current on a slow clock, and the earlier heads were forgotten. Upstreams that had lagged since the boot left the clock provisional, and that followed any step of up to two slots plus 3 s.
- **Fix:** An upstream does not support a wall clock on which two of its consecutive heads were early. A provisional clock that has stepped back is unused while most `Date` headers are ahead of it. A model tester showed that a head which the step made current still accepted it; it no longer does, unless the headers exclude the former clock too. Without that exception, a corrected clock stayed unused beside an upstream that was 2 s fast.
- **Cost:** After a right correction of a fast clock, duties are missed if it was still provisional and most upstreams keep the error. If a sole upstream had announced two blocks by that fast clock, they are missed until a restart.
- **Test:** `TestEarlierHeadsKeepAnUpstreamFromSelectingABackwardStepThatItShares`, `TestBackwardStepOfAProvisionalClockIsNotUsedAgainstTheDateHeaders`, and the plan `lagging_upstreams_share_a_backward_step`.
