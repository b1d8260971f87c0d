# A replica with a scoped token counted as a spare

- **Found by** a model tester, on real processes.
- **Symptom:** It was `voting`, so the stop of another was called safe, and the other clusters lost every duty.
- **Cause:** A scoped status has no digest of the list, and that counted as an equal list.
- **Fix:** Without a digest, the scopes are compared too.
- **Cost:** None.
- **Test:** `TestReplicaWithANarrowerTokenIsNoSpare`.
