# Each restart without the runtime directory doubled the stored fences

- **Found by** a model tester.
- **Symptom:** 445 MiB after 22 restarts. On a small volume the node never fired again.
- **Cause:** A fence that a new clock dated again was appended to the store, which kept the earlier version.
- **Fix:** The store drops each fence that another one covers, also when it reads a checkpoint, so a grown store shrinks at its next start.
- **Cost:** None.
- **Test:** `TestMergeFencesDropsOnlyCoveredFences` in `internal/record`.
