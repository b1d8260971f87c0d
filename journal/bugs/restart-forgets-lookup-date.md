# With one queued deposit, a restart in an outage reported false misses

- **Found by** a model tester.
- **Symptom:** All known duties fired, but the node was not ready, and reported each type of each slot as `unresolved`, until an upstream returned.
- **Cause:** The store had the keys that a lookup did not find, but not the lookup's epoch, so a new process could not rule out their duties. An added key that was not found did not even cause the list to be written.
- **Fix:** The manifest has the optional member `lookup`: the epochs of the lookup and of its upstream's head, and the ID of the list. A start uses them only with that list, and still repeats the lookup at once. The date is left out while its upstream can be outvoted.
- **Rejected:** A date in the list's file would rewrite all keys in each epoch.
- **Limit:** As in a running process, the absence counts for three more epochs.
- **Cost:** A manifest write per lookup while a key is unknown to the chain.
- **Test:** The scripts from `restart_in_an_outage_keeps_the_timestamp_of_an_outage` on in `internal/core/testdata/lookup.txt`, and `TestLookupTimestampIsLoadedOnlyWithItsList`.
