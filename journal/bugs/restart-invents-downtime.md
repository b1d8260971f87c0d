# A quick restart reported a downtime for slots in which the node ran

- **Found by** a model tester.
- **Symptom:** A node had no duty for some slots, and a reorg moved a proposal into one of them. After a restart of 50 ms, it stored and logged that proposal as `downtime`.
- **Cause:** A start applies the saved sets to each slot since the last commit, and only duties caused commits.
- **Fix:** Saving the sets in a slot without duties causes a commit, if they have a duty in a slot since the last one.
- **Since release 0.4.0:** That commit is gone. Each slot without duties has one anyway, and the test passes without it.
- **Rejected:** Starting the report at the marker's time. A process without a clock refreshes the marker too, and its misses need records.
- **Cost:** A few more syncs per epoch on a node with few validators. A kill between that save and its commit still gives the wrong reason.
- **Test:** `TestDutyThatAReorgMovesIntoThePastIsNotRecordedAsDowntime` in `internal/actor`.
