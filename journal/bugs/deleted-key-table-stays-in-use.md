# New records referred to a deleted key table

- **Found by** a model tester, from the code.
- **Symptom:** A job that deletes old files removes the key table first, because it is written once. Every later record was then unreadable too.
- **Cause:** The maintenance checked only the directory and the active log.
- **Fix:** A missing key table counts as a changed directory, so the state is saved again within a slot.
- **Cost:** Opening one or two files per slot. The records that refer to the deleted table stay unreadable.
- **Test:** `TestLaterRecordsDoNotReferToADeletedKeyTable` in `internal/store`.
