# A process that regained its data directory repeated another's duties

- **Found by** a model tester. It was a regression from [following a changed directory](late-mount-destroys-records.md).
- **Symptom:** The directory was deleted, and a second process with the same `--data-dir` locked the new one and fired. When it stopped, the first fired the same slot again. With a reorg, 26 of 64 validators attested twice.
- **Cause:** The adoption of a directory assumed that the start's fence covers every other store, which is false for one that is written later. The model that fixed it found a second way: a renamed directory took commits until the next maintenance, so both processes fired the next slot's duties.
- **Fix:** If the lock was held, or the directory has records in a log that this process does not know, the commit fails and the machine sets a fence without an exemption. Each commit compares the path with the locked directory after it has written the marker. A process without its directory does not refresh the marker.
- **Rejected:** A fence after every change would cost an epoch's attestations for a directory that was briefly absent.
- **Limit:** A second process that leaves no trace, because its directory is deleted too before this one tries the lock, is the case of two data directories. So is a replacement between a record that `--commit-lead` has saved and its due time.
- **Cost:** One `stat` per commit. A volume with records that is mounted late costs the attestations of that epoch, also if the start was in an earlier one.
- **Test:** `TestProcessThatRegainsItsDirectoryRepeatsNothingOfTheOtherHolder` in `scheduler`, and `TestHolderOfTheLockCausesAFenceAlsoIfItsStoreIsGone` in `internal/store`.
