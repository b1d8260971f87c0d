# The misses of a pause across an epoch's start named orphaned duties

- **Found by** a model tester.
- **Symptom:** A reorg was announced during a pause that ended in the next epoch. The stored misses of the earlier epoch had the orphaned branch's validators.
- **Cause:** Only a vote can have a conflict, and the vote on those slots' root had ended before the events were read.
- **Fix:** Such a root has the conflict of the next boundary's root, also after that is replaced, until the two are linked. Its slots are then `unresolved`.
- **Cost:** None without a reorg. A pause across two epochs' starts has no vote on either root, and still names the last known duties, under their root.
- **Test:** The script `misses/pause_across_an_epochs_start_names_no_orphaned_duty` in `internal/core`.
