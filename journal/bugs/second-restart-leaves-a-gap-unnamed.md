# A second restart left the first downtime's misses unknown

- **Found by** a model tester.
- **Symptom:** A node was restarted again before its beacon node had answered. The first downtime kept `no_record` for good.
- **Cause:** Each process resolved only its own gap, because the list of an earlier stop could have been another.
- **Fix:** A gap's settings name the list that it began with. A start with that same list also resolves the earlier gaps in its stored epochs.
- **Cost:** A start reads the assignment files of those epochs. After a change of the list, the earlier gap stays unknown.
- **Test:** `TestSecondStartReportsTheDowntimeWithTheListOfTheStop` and `TestCompleteRangesSurviveRebootsAndAnUnfinishedReport` in `internal/actor`, and `TestSecondRestartBeforeFuluNamesTheUnresolvedProposals` in `scheduler`. They expected `no_record`.
