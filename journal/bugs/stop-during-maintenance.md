# A stop during a slow preallocation left delivered firings `unconfirmed`

- **Found by** a model tester.
- **Symptom:** The sync of the next log took 3 s, and SIGTERM came after the last firing of the slot.
- **Cause:** The last outcomes waited in the same queue, and the process exits after 70 ms.
- **Fix:** At a stop they use a queue that never syncs.
- **Cost:** None.
- **Test:** `TestStopStoresTheLastOutcomeWhileMaintenanceIsBlocked` in `internal/actor`.
