# A restart before the next scrape hid a missed proposal

- **Found by** a model tester.
- **Symptom:** A pause cost a proposal, and a restart followed in the next slot. No alert fired.
- **Cause:** The counter ended with its process, and the next one counted only its first slot's records again.
- **Fix:** A start counts the missed proposals of the minute before the last commit again, and does not log them.
- **Regression:** A model tester found that the misses which [`runtime-dir` keeps](disk-fault-repeats-misses.md) were no longer counted after a restart. Those in the outcomes file never were. The downtime's report now counts both (`TestMissesOfADiskFaultAreObservedOnceAfterARestart` in `internal/actor`).
- **Limit:** A longer scrape interval can still miss one, and so can a disk fault that outlasts the stored sets, [except in the start's epoch](long-downtime-hides-its-last-epoch.md). Misses of other types are counted again only from the last commit's slot on.
- **Cost:** Such a proposal can count twice, and its alert then lasts from the restart, however old the store or backup is. A start reads a minute of records.
- **Test:** `TestProposalThatWasMissedBeforeARestartIsCountedAfterIt` in `scheduler`.
