# A paused virtual machine hid the start of a downtime

- **Found by** a model's review of the fences, and then shown on real processes with an emulated pause.
- **Symptom:** A primary stopped, a standby attested in the next epoch, and a reorg followed. The returning primary attested again for 2 of the standby's 39 validators.
- **Cause:** The downtime was measured on the counter, which can stop while a virtual machine is paused. It then seemed to begin inside the epoch, where it needs no epoch fence.
- **Fix:** If the clock in use has replaced an earlier one since the stop, the forward step between the two counts as downtime.
- **Rejected:** The wall clock's time in the marker. A wrong step that the clock check rejects would then cost an epoch.
- **Cost:** A restart across an accepted forward correction is fenced as a downtime of that length. A pause below 2 × `max-drift` still goes unnoticed, and so does one before any head has accepted a clock.
- **Test:** `TestDowntimeIncludesAPauseOfTheCounter` in `internal/core`.
- **Second find:** A model tester repeated a proposal after a pause of 1.5 s. The downtime was measured once, while the interval still spanned both clocks, which [the wait for a probe](small-step-is-used-at-the-first-answer.md) had made more frequent. A start beside a later wall clock is now fenced at once, also if that step proves wrong, unless the probes have selected the kept clock. Fencing then too cost a proposal in `TestClockStepAcrossRestartsFiresInsideTheTrueSlot`, so upstreams that were paused too and keep the error still hide the downtime. `TestRestartAfterAPauseIsFencedWhileTheClockIsAmbiguous` shows it.
