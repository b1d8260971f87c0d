# The Go examples repeated duties after a restart

- **Found by** two model testers.
- **Symptom:** After a restart inside a slot, `examples/operator` sent its proposal and attestations again. The callbacks of `DutyStore.Run` and `AttestOnBlock` were also called again.
- **Cause:** A new subscription repeats the open slot's firings under their IDs, and the examples stored none.
- **Fix:** `host.StartLog` records an ID durably before its duty starts. The operator uses it, and the patterns' callbacks are told to.
- **Rejected:** Skipping events that fired before the host started: it needs no file, but rests on comparing clocks, and loses the duties of every restart.
- **Cost:** Two syncs before each event's duties. A crash between the record and the duty loses the duty.
- **Test:** `TestRestartInsideASlotRepeatsNoDuty` in `examples/operator`, and `TestStartLogAcceptsEachEventOnceBeforeItsDeadline`.
