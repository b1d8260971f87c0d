# A waiting handover took an incomplete list for the edit

- **Found by** a model tester, on real processes.
- **Symptom:** The list's signer restarted and briefly listed 5 of 64 keys. The command moved the validators, the next poll added them again, and both nodes fired.
- **Cause:** The wait trusted one read.
- **Fix:** It needs two reads, and half of the other validators. [Stored releases](released-validators-return-by-a-poll.md) already stop the repeat.
- **Cost:** One second per move with `--list-timeout`. A signer that pauses above that half can still start the move early, without a repeat.
- **Test:** `TestWaitDoesNotTakeAnIncompleteListForTheEdit` in `internal/handover`.
