# A lagging beacon node's block replaced one that was still in time

- **Found by** a model tester.
- **Symptom:** The first node needed just over a quarter of a slot, and the client got the second's block on an old parent. On a Lodestar chain that block was orphaned, and the client lost 56 sync messages instead of 28.
- **Cause:** Every read took a worse upstream's answer after a quarter of a slot.
- **Fix:** A block of a lagging upstream waits for a better one for half a slot.
- **Cost:** If the better upstream hangs and is not yet known as slow, the lagging one's block comes after 6 s instead of 3 s.
- **Test:** `TestBlockOnAnOldParentWaitsForHalfASlot` in `internal/beaconapi`.
