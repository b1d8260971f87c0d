# Open: a restart on a full disk delivers a slot's misses twice

- **Found by** a model tester.
- **Symptom:** After a restart between a slot's deadline and the next slot's event, the resumed stream had that slot's five misses again, under new IDs. No firing repeats, and the records have each miss once.
- **Cause:** The first misses were never stored, so the downtime's report creates them again.
- **Considered, not built:** Skipping them for a cursor inside that slot would drop misses, because the cursor does not say which ones were delivered. Keeping all misses in `runtime-dir` could fill it, and a full one fences every validator after a removal. Keeping the last slot's there would cover a stop, but not a kill.
- **Test:** The expected failure `TestMissOnAFullDiskKeepsItsIDAcrossARestart` in `internal/actor`.
