# A failed reload kept every token, and a half-written entry granted all validators

- **Found by** reading the manual, which warned of both.
- **Symptom:** One missing token file or misspelled setting kept all tokens that the same edit revoked. A poll that read a scoped entry up to its `role` gave that token all validators.
- **Cause:** The policy was replaced whole or not at all, and an absent key meant the widest grant.
- **Fix:** A failed read [intersects the policy](../failed-reloads.md) with what the files still show. An entry without `clusters` needs braces, and a poll needs two equal reads.
- **Cost:** An entry without braces needs `clusters: all`. A poll applies a change 1 s later. A misspelled path in a token's own entry revokes that token until the next reload.
- **Test:** `TestFailedReloadOnlyRevokes`, `TestInvalidSettingsDelayNoRevocation` and `TestPollIgnoresAnAccessFileThatIsBeingWritten` in `internal/daemon`; `TestNoPrefixOfAScopedEntryGrantsAllValidators` in `internal/settings`. `TestReloadReplacesTheToken` required a deleted or emptied token to stay valid, and now requires the opposite.
