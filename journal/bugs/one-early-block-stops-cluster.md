# One early block stopped every operator

- **Found by** a model tester.
- **Symptom:** A block 1.6 s early, then two empty slots: no quorum for 39 s.
- **Cause:** One early head counted as proof of a slow clock until the next head.
- **Fix:** An accepted clock stops only if most upstreams' last two heads were early.
- **Cost:** A clock that was accepted while slow fires for one more block.
- **Test:** `TestOneEarlyBlockDoesNotStopAnAcceptedClock`.
