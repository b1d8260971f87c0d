# A stop lost a reorg that waited for the state write in flight

- **Found by** a tester, on real processes with 1,000,000 validators, 10,000 streams and 5,000 queries a second.
- **Symptom:** A reorg arrived during the write of a reloaded list, and SIGTERM followed. The next start had no upstream, and fired 31,250 orphaned attestations in a slot. That happened with SIGTERM 0.05, 0.2 and 0.4 s after the queries showed the reorg, and before [paced writes](../reload-priority.md) only with 0.05 s. One run per delay.
- **Cause:** Only the next state write records the orphaned sets. It waits for the one in flight, which pacing had lengthened, and a stop starts none.
- **Fix:** The stop records them in the runtime directory, after the write in flight has ended or been cancelled. That write also skips the gate while a reorg waits for it, which shortens the time in which a kill loses the reorg.
- **After:** No orphaned attestation with SIGTERM after 0, 0.05, 0.2 and 0.4 s. SIGKILL still loses the reorg after 0.1 and 0.2 s, and not after 0.4 s; that is `reorg-unsaved-at-a-stop`.
- **Cost:** One write to the runtime directory in such a stop. The rest of one state write runs at normal priority after such a reorg.
- **Test:** `TestStopRecordsAReorgThatFollowsTheStateWriteInFlight`. The skipped gate has only a test of its flag.
