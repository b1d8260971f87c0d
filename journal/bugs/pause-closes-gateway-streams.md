# A pause of over 10 s discarded the votes in a gateway's sockets

- **Found by** a model tester, on real processes.
- **Symptom:** Duties with three votes were `missed` with `no_quorum`, and replayed as `expired`.
- **Cause:** The streams' idle timers fired at the resumption, before the sockets were read. The timers of status requests and rebuilds had the same fault.
- **Fix:** `internal/timeout` runs two consecutive halves, of which a pause ends one. A rebuild counts only the waits that it has requested.
- **Cost:** After a pause, a dead connection is found up to 5 s later.
- **Test:** `TestPauseLeavesHalfOfTheDuration`. Virtual time has no pause, so only the tester's run covers the wiring: 0 false misses at 12 gateways.
