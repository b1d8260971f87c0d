# After a reload failed on a mistyped path, polls revoked no token

- **Found by** a model tester.
- **Symptom:** The operator restored the configuration, and later removed a tenant from the polled access file. That token stayed valid.
- **Cause:** A reload stored the new paths before it had read them.
- **Fix:** An unreadable token, access or certificate file keeps its previous path, whose revocations the failed reload applies too. A readable file with an invalid entry takes over, or the next poll would restore what it has revoked.
- **Cost:** None.
- **Test:** `TestMistypedPathStopsNeitherRevocationsNorPolls` in `internal/daemon`.
