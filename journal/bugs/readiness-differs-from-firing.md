# Readiness did not follow firing

- **Found by** a model tester.
- **Symptom:** `/readyz` was 200 while a lock on a replaced root, a fence of moved attestations or unresolved additions cost most duties. It was 503 during an outage in which every duty fired, and before Fulu for 500 ms before each epoch.
- **Cause:** Readiness had conditions of its own, and took the answer of a query for the state of firing.
- **Fix:** It reports those three states. An unverified set counts only in a process's first 3 s, and a set that cannot be fetched before its epoch only once that has begun.
- **Cost:** A rolling restart waits for those states, at worst until the epoch ends or the addition resolves.
- **Test:** `internal/core/testdata/readiness.txt`, and `TestAttestationThatMovesAfterTheLockIsMissed` and `TestAttestationOfAStandbyIsNotRepeatedAfterAReorg` in `internal/actor`.
