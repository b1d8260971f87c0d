# A second start relabelled a downtime's misses, and omits removed validators

- **Found by** a model tester.
- **Symptom:** Half of the list was removed in a downtime, and the node was restarted 0.4 s after its start. 5 of 13 missed attestations had a record, with `history_unknown`, which raises no alert.
- **Cause:** The second start took the first one's fence of a standby for that of a history loss. The first had also stored the new list while its report waited for the upstreams.
- **Fix:** Only the fence of a history loss changes the reason.
- **Tried:** Storing the new list only after the report passes the test. But a removal then stays unstored for up to a slot, or for as long as a read hangs, and a validator that returns after a power loss in that time is not fenced as added. A missing record is the smaller harm.
- **Rejected:** Storing the report before the vote, which lists orphaned duties after a reorg.
- **Open:** The removed validators have no record. The store would have to keep two lists, and the sets of each.
- **Cost:** None.
- **Test:** `TestSecondStartKeepsTheReasonOfADowntime` and the expected failure after it, in `internal/actor`.
- **Closed by** [derived misses](../derived-misses.md), which replaced the mechanism above.
