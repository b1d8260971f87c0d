# A restart logged and counted the slot's firings again

- **Found by** a model tester.
- **Symptom:** After a restart between a firing and its deadline, one record had two `proposal fired` lines and two counts.
- **Cause:** A start publishes its slot's stored outcomes for the subscribers, and the telemetry observed them too.
- **Fix:** It skips such a firing. A miss still counts again, because the earlier process may have stopped before a scrape.
- **Cost:** None.
- **Test:** `TestRestartInsideASlotLogsItsProposalOnce` in `scheduler`, `TestOnlyAStoredFiringIsMarkedAsRepublished` in `internal/actor`, and `TestRepublishedFiringIsNeitherLoggedNorCounted` in `internal/telemetry`.
