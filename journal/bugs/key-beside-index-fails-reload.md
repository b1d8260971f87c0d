# A key beside its index failed every reload

- **Found by** a model tester.
- **Symptom:** The next start accepted the list, but dropped all lookups and stored duties.
- **Cause:** `ReplaceValidators` refused two clusters for one confirmed validator, which a lookup accepts.
- **Fix:** It records the conflict and uses the key's cluster, as the lookup does.
- **Cost:** None.
- **Test:** `TestClusterConflictInUseDoesNotFailReloads`.
