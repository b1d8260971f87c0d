# A fetched set replaced a lost locked set on the word of its root

- **Found by** the model that wrote that repair, as a limit. It was reproduced on the real actor.
- **Symptom:** Both files of the locked set are corrupt, and an upstream names the lock's root for another assignment. The node attests in an earlier slot. A restored backup has the intact lock, and attests again.
- **Cause:** Nothing verifies that a set belongs to its root, and a set of another list has another digest.
- **Fix:** Only a set with the lock's digest replaces it. The rule that extended an addition's fence over a locked epoch existed only for that repair, and is deleted.
- **Cost:** If both files are corrupt and the list has changed since the lock, the epoch's remaining attestations are lost. One intact file, or an unchanged list, loses nothing.
- **Test:** `TestCorruptLockedSetIsNotReplacedByAnotherAssignmentOfItsRoot` in `internal/actor`. `TestCorruptLockedSetAndCopyCostNoAttestationAfterARemoval` required the repair, whose input equals that of the repeat. It now asserts the cost, as `TestCorruptLockedSetAndCopyBlockTheEpochAfterARemoval`.
