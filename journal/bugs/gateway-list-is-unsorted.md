# A gateway's list was not in increasing index

- **Found by** a model tester, during a rolling addition.
- **Symptom:** The list ended with 63, 64, 1, 2.
- **Cause:** The rows that the first answer lacked were appended.
- **Fix:** The merged list is sorted as a node's.
- **Cost:** A sort, only if the lists differ.
- **Test:** `TestListsThatDifferInFewValidatorsKeepTheirOrder`, which had expected the appended row.
