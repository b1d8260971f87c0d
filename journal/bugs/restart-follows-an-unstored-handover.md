# A planned restart just after a handover fenced or dropped the moved validators

- **Found by** a model tester, on real processes with syncs of 100 or 300 ms.
- **Symptom:** `handover`, the reload and `maintenance --wait` all succeeded. The restart then fenced the moved validators for the epoch. If they had returned to their former node, it omitted them until a reload, without an alert.
- **Cause:** Only a removal waited for its commit, and the status did not show that the list in use was not stored.
- **Fix:** The status has `unsaved_list`, which is an obstacle of `maintenance`. The return of released validators waits for its commit as a removal does. `DutydReleasedValidators` alerts on what a crash in that time leaves.
- **Cost:** Such a return takes up to 1 s longer. A crash within a few syncs of a handover still fences the validators.
- **Test:** `TestRestartOnceTheStatusShowsAStoredListKeepsMovedValidators` in `internal/handover`, and `TestStatusThatEndangersTheNextStartIsAnObstacle` in `internal/maintenance`.
