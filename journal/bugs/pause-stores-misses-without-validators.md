# A pause stored misses without their validators

- **Found by** a model tester.
- **Symptom:** After a pause of 26 slots with 400,000 validators, a replay had the live IDs without validators.
- **Cause:** The bounds of the queue of outcomes are meant for a failing disk, but the cursor closes paused slots faster than one commit ends.
- **Fix:** The bounds apply only after a failed commit, or one that has lasted a slot. A miss that loses its validators there gets the ID of an unknown miss, so that one ID keeps one content. Making the cursor wait for each commit was rejected, because it delays the live duties after a pause.
- **Cost:** A pause can queue the rows of all known sets, at 16 bytes each.
- **Test:** `TestMissesOfAPauseKeepTheirValidatorsOnAWorkingDisk` and the test after it, in `internal/actor`. `TestSlotWhoseMissesAStalledDiskHasDroppedIsIncomplete` now has a commit in flight during its stall.
