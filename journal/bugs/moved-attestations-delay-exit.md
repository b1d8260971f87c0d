# The exit took 234 ms at the end of an epoch with a reorg

- **Found by** a model tester.
- **Symptom:** With 400,000 validators, a SIGTERM just after the deadline of the epoch's last slot missed the 100 ms.
- **Cause:** One step of the actor built the rows of all earlier slots, sorted them, and searched them for each recorded validator.
- **Fix:** It marks the records in a bitmap, and reads the set once in the order of its indices. See [the exit](../exit-time.md).
- **Cost:** 2 bytes per validator in a set that has been compared with another.
- **Test:** `TestLiveMovedAttestationsAllocateLittleMoreThanTheResult` and `TestLiveMovedAttestationsAreThoseOfAGap` in `core/miss`.
