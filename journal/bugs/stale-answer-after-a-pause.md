# The first queries after a pause returned orphaned definitions

- **Found by** a model tester, with SIGSTOP for 2.3 s and a reorg meanwhile.
- **Symptom:** 8 to 11 of 20 queries that had waited through the pause were `assigned` with the orphan's definition.
- **Cause:** Only the actor's step detected a pause. A query that ran first checked the lease alone, which had not ended.
- **Fix:** A query is `unresolved` while the next step is 500 ms overdue.
- **Regression:** At first a forward step inside `max-drift` counted as a delay, and made queries `unresolved`. A model tester found it.
- **Open:** The actor wakes at least once per second, so a pause under 1.5 s can go unnoticed, and a query can precede the events that it has delayed (`short-pause-delays-a-reorg`). No threshold removes that. A query would have to know that no event is unread, but the event can as well be in the network, a proxy or the upstream for the same time, and nothing on the host shows those. A shorter threshold only narrows it, and makes each scheduling delay of a busy host end the leases. A query that waits for the readers of all streams breaks its own bound, and cannot see inside a host's HTTP client.
- **Test:** `TestQueryThatPrecedesTheStepAfterAPauseIsUnresolved` in `scheduler`.
