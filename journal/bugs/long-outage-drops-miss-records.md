# Limit: the misses of a long disk fault or downtime are not all stored

- **Found by** a model review of the journal.
- **Symptom:** After about 100 slots of a failing disk at 40,000 validators, further misses are stored without validators, and after 4,096 events not at all. A downtime has records only for the two epochs whose sets were stored.
- **Cause:** Without a disk, only memory can hold a miss. The fault has no bound and the memory has one, and a process that exceeds it loses the whole queue. For a downtime, the store holds nothing about later epochs, and a beacon node need not serve past duties.
- **Fix:** None is possible for every length. No saved record is affected, a firing is never dropped, and live subscribers receive each miss. A replay marks a slot without records as `no_record`, or as `store_error` if it left this process's memory unstored. The manual now has both bounds.
- **Tried:** [A queue that was bounded by its events alone](../downtime-report.md#outcomes-under-a-stalled-disk) grew by 433 MiB, and delayed the duties after the fault by a second.
- **Test:** `TestStalledDiskCostsABoundedBacklog` and `TestLongStallQueuesABoundedNumberOfOutcomes` in `internal/actor`.
