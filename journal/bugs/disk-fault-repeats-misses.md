# A restart on a full disk delivered a slot's misses twice

- **Found by** a model tester.
- **Symptom:** After a restart between a slot's deadline and the next slot's event, the resumed stream had that slot's five misses again, under new IDs. No firing repeats, and the records have each miss once.
- **Cause:** The first misses were never stored, so the downtime's report created them again.
- **Fix:** The newest slot's misses that the data directory refuses overwrite a file in `runtime-dir`, which a start adopts. A new outcome no longer waits 500 ms after a failed append, so this also covers a kill.
- **Rejected:** Skipping them for a cursor inside that slot would drop misses, because the cursor does not say which ones were delivered. Keeping all misses in `runtime-dir` could fill it, and a full one fences every validator after a removal.
- **Regression:** A model tester rolled back to 0.2.0 and upgraded again, and that slot was stored twice. A start now ignores the file if a commit has passed its slot (`TestOutdatedMissesInTheRuntimeDirectoryAreNotStored`).
- **Open:** A subscriber that has left just after an earlier slot's misses, and a `runtime-dir` that is lost or full.
- **Cost:** One slot's misses in `runtime-dir` during a disk fault.
- **Test:** `TestMissOnAFullDiskKeepsItsIDAcrossARestart` and the expected failure after it, in `internal/actor`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
