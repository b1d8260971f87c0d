# A removal right after a pause hid that pause's misses

- **Found by** a model tester, once, in a history of random faults.
- **Symptom:** A reload arrived within 20 ms of the end of a pause of 2.6 slots. The removed validator's duties of those slots had no event or record, and an added one was reported for them.
- **Cause:** The cursor waits 20 ms for buffered events before it closes the slots, and reports them from the list in use.
- **Fix:** A new list is installed in the step that closes the last of those slots. The next slot is not open then, so the old list fires nothing in the meantime.
- **Cost:** Such a reload returns 20 to 50 ms later.
- **Test:** `TestRemovalRightAfterAPauseKeepsTheMissesOfThatPause` in `internal/actor`.
