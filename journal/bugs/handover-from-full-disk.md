# A handover from a full disk left the validators with neither node

- **Found by** a model tester, on real processes.
- **Symptom:** The old node still fired from its preallocated log. It removed the validators, could not store its list, and never answered.
- **Cause:** The release tested only the last commit.
- **Fix:** Before the removal, the node stores the released names and writes a file of the list's size. The removal also waits while the last write of the state has failed.
- **Cost:** One more write of the list per handover. A disk that fills in the slot between that write and the removal still costs duties until it is repaired.
- **Test:** `TestOldNodeWithoutAnIdleInstantKeepsItsValidators` in `internal/handover`. `TestDiskFillsBetweenTheProbeAndTheRemoval` is the expected failure of what remains.
