# A deleted marker hid a second process from a paused one

- **Found by** a model that reviewed [the marker's read after a pause](second-process-in-a-pause.md).
- **Symptom:** While a process is paused, a second one uses its path with another directory. That directory and the files in `runtime-dir` are removed. The first resumes without a fence.
- **Cause:** A missing marker counted as no evidence, although it can have held the second process's position.
- **Fix:** After 1 s without a write, a missing, emptied or torn marker counts like another position. The maintenance still restores a deleted marker, but remembers the deletion until the next refresh.
- **Cost:** The fence of a history loss, if `runtime-dir` is emptied during a pause of 1 s or more. A deletion beside a running process costs nothing. The fence has no epoch lock. [The checker expects it](../standbys-and-wrong-clocks.md#the-fence-of-a-deleted-marker).
- **Test:** `TestMarkerThatIsDeletedDuringAPauseCausesAFence` in `internal/store`.
