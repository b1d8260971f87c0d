# The new node's poll added the validators while the command waited

- **Found by** a model tester, on real processes.
- **Symptom:** Both polled lists were edited while `dutyd handover --list-timeout` waited, and the new node's arrived first. Both nodes fired until the old list arrived, the acceptance was refused, and the epoch's attestations were lost.
- **Cause:** The new node kept nothing of the draft, so the poll was a plain addition.
- **Fix:** The ticket keeps the draft's validators. A poll omits them until a minute after the command's last request, and reports an error so that the list is read again.
- **Cost:** After a command that has failed, a poll adds the validators up to a minute later. A reload is not delayed. An unused ticket holds its draft in memory.
- **Still open:** A poll before the command, and a reload or a start. See [the journal](../final-removals.md#conflicts-that-a-node-has-seen).
- **Test:** `TestPollOfTheNewNodeDoesNotPrecedeAWaitingCommand` and `TestPollIsDeferredOnlyForTheValidatorsOfARecentCommand` in `internal/handover`.
