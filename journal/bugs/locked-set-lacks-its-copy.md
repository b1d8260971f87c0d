# The locked set often had only one intact file

- **Found by** model testers.
- **Symptom:** After a removal, one flipped bit cost 48 of 48 attestations.
- **Cause:** The copy was encoded from memory, where a loaded set lacks the removed validators. It also waited for the next change of the state, and a corrupt set was never restored from it.
- **Fix:** Each attester set in use is saved with its copy, so the copy precedes the lock. Once per set and process, the save verifies both files, and writes a missing or corrupt one from the other's bytes.
- **Tried:** Another save after the lock's commit. A kill or a disk fault in between still left no copy.
- **Cost:** The next epoch's copy is kept too, and a lock waits for one more sync.
- **Test:** `TestSetThatIsLoadedAfterARemovalAndThenLockedGetsACopy` in `internal/store`; `stored_files_internal_test.go` in `internal/actor`.
