# The example operator cancelled started duties at the deadline

- **Found by** a model tester.
- **Symptom:** With 250 ms between operators and 2 s slots, no aggregation reached a quorum.
- **Cause:** The acknowledgement's context ended at `Deadline`, which bounds only the start.
- **Fix:** It ends one slot later.
- **Cost:** None.
- **Test:** `TestEachDutyHasAQuorumWithThreeOfFourOperators` in `examples/operator`, whose network now has that delay.
