# A start fired stored validators that had moved to another node

- **Found by** a model tester, on real processes.
- **Symptom:** A node confirmed a removal on a failing disk, or was down while its validators moved. At its next start its URL failed or had under half of the stored list, and both nodes fired them.
- **Cause:** Any stored list without a history loss counted as current.
- **Fix:** It is current only after a downtime below the takeover delay and without a `.removed` file. Otherwise a shorter list is applied, and after a failed read nothing fires until the source answers. [The design](../final-removals.md) has the options.
- **Cost:** The duties of a restart during an outage of the list's server, or while it takes over 2 s.
- **Test:** `TestStoredListDoesNotFireAfterItsValidatorsCanHaveMoved` in `internal/handover`, with three mutants, and `TestStartAfterADowntimeTakesWhatTheURLLists` in `internal/daemon`.
