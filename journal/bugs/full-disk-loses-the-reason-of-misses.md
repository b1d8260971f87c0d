# Misses of a full disk read `downtime` after a restart

- **Found by** a model tester, as a regression from 0.3.0.
- **Symptom:** 22 delivered misses had no record after the restart, and their slots read `downtime` or `no_record`. With `--commit-lead`, a delivered firing read `unconfirmed`.
- **Cause:** Outcomes that no commit had stored existed only in memory.
- **Fix:** A failed commit writes its outcomes to the runtime file in which 0.3.0 kept misses, and which a start already imported. Deriving `store_error` from the marker's time was rejected: it would guess the reason, and give the miss another ID.
- **Cost:** Up to 8 MiB in `runtime-dir` during a disk fault, rewritten once per new outcome. A reboot, a stalled sync and a full `runtime-dir` still leave a gap.
- **Test:** `TestDiskFaultAcrossTwoStopsKeepsItsMisses`, `TestMissesOfADiskFaultAreNotObservedAgainAfterARestart`, `TestFiringOnAFullDiskKeepsItsRecordAcrossARestart` and the users of `runRestartOnAFullDisk`, in `internal/actor`. They expected the loss, and now expect the delivered events.
