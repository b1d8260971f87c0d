# A primary repeated the duties of a short standby

- **Found by** a model tester.
- **Symptom:** A standby ran for under two slots. The primary then returned with its marker and fired the same proposal and attestations.
- **Cause:** A marker of up to two slots' age counted as a plain restart, although a standby can fire a second after its start.
- **Fix:** A process with a global fence neither fires nor locks for 1 s on the counter, so a shorter downtime is provably harmless, and every longer one is fenced. The marker is refreshed every 250 ms. The downtime ends when the store is opened, so loading a large list does not count. A run that ended inside that first second counts as downtime, because the other host can have resumed unfenced.
- **Tried:** Fencing only a downtime that contains a slot start is narrower, but an earlier release as the standby fires in the middle of a slot. Lengthening each fence to 1 s past `latest` was built first; it cost another slot after a restart of 1.2 s at 2 s slots, so the delay replaced it. An exhaustive search over two hosts with wipes, copies, reboots and clock steps (2.6 million states) found no repeat, and a counterexample without each rule: the delay of firing, that of the lock, and the interrupted run.
- **Cost:** A restart of over 1 s (750 ms after a kill) loses its slot and one that starts in the next 1.5 s. So do most upgrades from 0.1.0, whose marker is up to a slot old. Each process wakes four times a second. In 200 seeds, `history_unknown` rose from 5,671 to 8,613 of about 910,000 firings, counting [the epoch fence](standby-second-attestation.md) and [whole slots](fence-uses-own-settings.md).
- **Test:** `TestShortestStandbyIsNotRepeated`, `TestQuickRestartCostsNoDuty`, `TestInterruptedTakeoverAtAnEpochStartGivesNoRightToAttest` and `TestRandomHandoversNeverRepeatADuty` in `internal/actor`.
