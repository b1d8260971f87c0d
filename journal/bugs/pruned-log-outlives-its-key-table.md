# A power loss brought back a pruned log without its key table

- **Found by** seed 143001153 with `--replicas`.
- **Symptom:** `dutyd records` reported a missing key table as damage until the next pruning. No retained record was lost.
- **Cause:** No sync of the directory separated the two deletions.
- **Fix:** The directory is synced before a key table is deleted.
- **Cost:** One sync per deleted key table.
- **Test:** `TestPowerLossAfterPruningLeavesNoLogWithoutItsKeyTable` in `internal/store`.
