# maintenance allowed a restart that lost validators or failed

- **Found by** model testers.
- **Symptom:** It called a restart nearly free while 20,000 moved validators were in no list. It also said `Safe` after a failed reload or poll, and the next start exited.
- **Cause:** The plan read no warning, and a failed reload was only in the log and the metrics.
- **Fix:** `unlisted_validators`, `poll_failed` and the new `reload_failed` are obstacles.
- **Cost:** None. A file that is edited without a reload is still not checked.
- **Test:** `TestStatusThatEndangersTheNextStartIsAnObstacle` in `internal/maintenance`; `TestReloadReplacesTheToken` in `cmd/dutyd`.
