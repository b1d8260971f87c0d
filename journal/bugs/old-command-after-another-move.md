# An interrupted handover was continued after the validators had moved elsewhere

- **Found by** a model tester, on real processes.
- **Symptom:** A move from A to B was killed. The validators then reached C, after a refused command from A, or by a reload at B and a handover. The first command, repeated within an epoch, exited 0, and B and C both fired.
- **Cause:** A kept its release while it told the operator to add the validators by hand. B kept its ticket although it had handed them on.
- **Fix:** That refusal ends the release, or names the other command while its receipt is valid. A release revokes the node's unused tickets for its validators.
- **Cost:** After a command with a wrong `--to`, the interrupted one cannot be continued, and step 4 adds the validators with a fence.
- **Still open:** A move by hand that neither node sees. See [the journal](../final-removals.md#conflicts-that-a-node-has-seen).
- **Test:** `TestCommandIsNotContinuedAfterAnotherMoveThatItsNodesHaveSeen` and `TestSecondMoveLeavesAReleaseWhoseReceiptIsValid` in `internal/handover`.
