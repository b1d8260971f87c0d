# A gateway polled a mistyped path of its replicas' tokens

- **Found by** a model tester of the access fixes.
- **Symptom:** A reload failed on the path, and the operator restored the configuration. At the next rotation, all three replicas became `unreachable`.
- **Cause:** The reload stored the paths before it had read them.
- **Fix:** The paths are stored after a successful read.
- **Cost:** None.
- **Test:** `TestPollsIgnoreAMistypedPathOfReplicaTokens` in `internal/daemon`.
