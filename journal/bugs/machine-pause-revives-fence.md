# A virtual machine's pause revived a fence that had ended

- **Found by** a model tester.
- **Symptom:** A downtime of 2 s, a reboot or an addition in one epoch, and a pause of 12 s in the next: the rest of that epoch's attestations were `history_unknown`.
- **Cause:** Each new clock dates the fences of this boot again from their counter values, in case the old one was slow. The counter stops during a pause, so that moved them later by its length.
- **Fix:** A fence is final once a head follows its end, while most upstreams' heads and `Date` headers are not ahead of the clock. The next commit stores that. The node already fires unfenced on that clock, so a later date could not have prevented a repeat.
- **Tried:** Finality only in memory, and only if no upstream is ahead. A model tester revived the fence by a restart, and by one fast upstream of three.
- **Rejected:** Any head after the request. A reboot can leave a host and its upstream with the same slow clock, and a fence that still bars attestations has prevented every repeat so far.
- **Limit:** A pause while a fence still bars duties moves it, also into the next epoch. That equals the correction of such a slow clock.
- **Cost:** If most upstreams share a slow clock until after the fence's end, its correction no longer fences the rest of the true epoch: `standby-with-a-wrong-clock`.
- **Test:** `TestForwardStepMovesOnlyAFenceThatNoHeadHasFollowed` in `internal/actor`, and `TestReadingHasNoHeadSlotWhileMostUpstreamsAreAhead` in `internal/clock`.
