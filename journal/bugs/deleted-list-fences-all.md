# A deleted list file cost the next restart its attestations

- **Found by** a model tester, from the code.
- **Symptom:** After a deletion of the `.list` file of a running node, a quick restart counted every validator as added.
- **Cause:** The file is written once per change of the list, and nothing checked it.
- **Fix:** The maintenance opens it, and a missing one is saved and committed again.
- **Rejected:** Counting it as a changed directory, like a key table. On a full disk that would repeat the adoption in each slot.
- **Cost:** Opening one file per slot.
- **Test:** `TestDeletedListIsSavedAgain` in `internal/actor`.
