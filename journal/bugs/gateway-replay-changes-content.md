# One ID had two contents at a gateway

- **Found by** a model tester, on real processes.
- **Symptom:** `fired_at` differed in 22,278 of 105,932 compared events, and at times `late`.
- **Cause:** They came from whichever two votes arrived first.
- **Fix:** `due_at` follows from the slot and type. `fired_at`, `late` and `verified` are omitted. No rule can derive them, because a live event must not wait for the third vote, and a replay can lack either of the first two.
- **Cost:** A signer loses three fields. The gateway's metrics, logs and explanations keep them.
- **Test:** `TestFiringHasOneContentWhicheverReplicasVoteFirst`.
