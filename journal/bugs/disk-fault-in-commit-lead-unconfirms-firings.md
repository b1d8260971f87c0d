# A disk that failed within the commit lead left delivered firings `unconfirmed`

- **Found by** a model tester.
- **Symptom:** With `--commit-lead`, a full disk and then a stop, firings that a subscriber had received read back as `unconfirmed`.
- **Cause:** The records were durable before the fault, so they fired. Their outcomes could go only to the data directory.
- **Fix:** Fired outcomes that the data directory refuses are appended to a file in `runtime-dir`. A start reads it, and the commit that stores them deletes it.
- **Limit:** Nothing survives a reboot, or a fault that also fails every write in `runtime-dir`, as the tester's injected `disk_full` does. A write that hangs instead of failing does not reach the second file (the expected failure `TestFiringIsStoredAsFiredAfterAStopDuringAHungWrite`).
- **Cost:** A few hundred bytes in `runtime-dir` during a disk fault.
- **Test:** `TestFiringOnAFullDiskIsStoredAsFiredAfterARestart` in `internal/actor`.
