# The first queries after a pause returned orphaned definitions

- **Found by** a model tester, with SIGSTOP for 2.3 s and a reorg meanwhile.
- **Symptom:** 8 to 11 of 20 queries that had waited through the pause were `assigned` with the orphan's definition.
- **Cause:** Only the actor's step detected a pause. A query that ran first checked the lease alone, which had not ended.
- **Fix:** A query is `unresolved` while the next step is 500 ms overdue.
- **Regression:** At first a forward step inside `max-drift` counted as a delay, and made queries `unresolved`. A model tester found it.
- **Limit:** The actor wakes at least once per second, so a pause under 1.5 s can go unnoticed. A query can then precede the events that it has delayed.
- **Test:** `TestQueryThatPrecedesTheStepAfterAPauseIsUnresolved` in `scheduler`.
