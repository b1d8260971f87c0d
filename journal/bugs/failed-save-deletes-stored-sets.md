# A failed save deleted the stored duty sets

- **Found by** a model tester.
- **Symptom:** After an addition on a full disk and a restart in an outage, none of the other 199 validators attested.
- **Cause:** An addition replaces each set. The save deleted the old files although it had written neither the new ones nor the manifest. If only the manifest could be written, that omitted the sets.
- **Fix:** The files of the last synced manifest stay. A set that cannot be saved keeps its entry, unless its root has changed.
- **Cost:** A full disk no longer gains the space of the replaced sets.
- **Test:** `TestFailedSaveKeepsTheSetOfTheSameRoot` in `internal/store`.
