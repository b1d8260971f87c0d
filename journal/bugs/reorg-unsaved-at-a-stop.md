# After a failed save, a restart in an outage fired an orphan's duties (partly open)

- **Found by** a model reviewer, as a lead. A model showed it on real processes.
- **Symptom:** A reorg came while the disk was full. The space was freed, and the node restarted while its upstream hung. It fired 49 orphaned duties in four slots.
- **Cause:** Only the manifest says which root is in use, and the last one that was written named the orphan.
- **Fix:** Before each save, a file in the runtime directory names the manifest's sets that have gone out of use. A start loads them as orphaned, as it would after a successful save.
- **First design:** A checksummed record. The fault that showed the bug also fails the writes in the runtime directory, as one full file system would, so the file's length holds the value.
- **Rejected:** Deleting the orphan's files, which would outlast a reboot. A lock can name them, also one whose commit is in flight.
- **Wrong guess:** That a failing or stalled sync shows it too. The unsynced manifest is readable in the same boot.
- **Cost:** Two changes of a file's length per reorg or suspension. After a restore of an older backup, that file can withdraw sets of the wrong manifest, which are then used only once an upstream has confirmed their root.
- **Open:** A reboot before the save, a kill before it begins, or an earlier save that hangs, leaves no trace of the reorg. `TestSetThatAFailedSaveOrphansStaysOutOfUseAfterAReboot` is expected to fail. Left to try: delete the orphaned sets that no lock can name, and write the runtime file outside the save's queue.
- **Test:** `TestSetThatAFailedSaveOrphansIsLoadedAsOrphaned` in `internal/store`.
