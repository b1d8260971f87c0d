# The host patterns lost duties at a gateway

- **Found by** model testers.
- **Symptom:** `DutyStore.WaitForDefinitions` returned a fraction of a slot's duties, or each twice after a reconnect. With 40,000 validators on a disk, `StartLog` started duties after their deadline. `FollowCommittees` skipped a slot whose query was briefly `no_quorum`.
- **Cause:** They were written for a node, which sends one event per batch and a notice after each unresolved period. `StartLog` made two syncs and listed its directory for each of 2,500 events per slot.
- **Fix:** `DutyStore` starts a batch at its `batch_end`, and skips repeated IDs. `StartLog` syncs one record per type and slot, and keeps the IDs in memory. `FollowCommittees` repeats the query at the next slot.
- **Rejected:** A group commit cannot help a caller that records one event after the other. Unsynced IDs would survive a crash of the process, but nothing portable tells that from a power loss.
- **Cost:** A host that crashes among the events of one type and slot loses the rest of them.
- **Test:** `TestDutyStartsWithAllDefinitionsOfAGateway`, `TestStartLogWritesOneRecordForTheEventsOfAGateway` and `TestFollowCommitteesRepeatsAQueryWithoutAQuorum` in `examples/host`.
