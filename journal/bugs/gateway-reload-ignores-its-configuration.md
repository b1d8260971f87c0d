# A gateway's reload reported success and kept a revoked token

- **Found by** model testers.
- **Symptom:** After `access-file` or `replica-token-files` got another path, `dutyd reload` exited with 0. The old token still worked, and a rotation cut the gateway off from all replicas.
- **Cause:** Only a node read its configuration file again. The exporter had the same fault.
- **Fix:** All three processes share one reader of settings. A gateway also names the settings that need a restart. If `replicas` has changed, it keeps the paths of the replicas' tokens, so that no token goes to another host than its own.
- **Cost:** None.
- **Test:** `TestEachProcessReloadsFromThePathsOfItsConfiguration` in `cmd/dutyd`.
