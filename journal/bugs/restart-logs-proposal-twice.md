# A restart logged and counted the slot's firings again

- **Found by** a model tester.
- **Symptom:** After a restart between a firing and its deadline, one record had two `proposal fired` lines and two counts.
- **Cause:** A start publishes its slot's stored outcomes for the subscribers, and the telemetry observed them too.
- **Fix:** It skips such a firing. A miss and a firing's lateness still count again, because the earlier process may have stopped before a scrape. The first version skipped the lateness, and a model tester found that it lost `DutydLateProposal`.
- **Cost:** None.
- **Test:** `TestRestartInsideASlotLogsItsProposalOnce` in `scheduler`, `TestOnlyAStoredFiringIsMarkedAsRepublished` in `internal/actor`, and `TestRepublished*` in `internal/telemetry`.
