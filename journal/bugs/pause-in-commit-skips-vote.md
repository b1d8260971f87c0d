# A pause during a commit ended the wait for the vote

- **Found by** a model tester.
- **Symptom:** 80 ms after a pause across a reorg, orphaned duties fired with 1.9 s of their window left.
- **Cause:** The wait ends one commit before the deadline, and the last commit's duration included the pause. A stalled sync had the same effect. A record that was being committed during a pause did not wait again either.
- **Fix:** A commit with a pause is not measured, the margin is at most a sixth of a slot, and a record from before a pause waits for the vote.
- **Cost:** If a vote lasts until the deadline, a disk whose commits take over a sixth of a slot loses those duties.
- **Test:** `long_commit_does_not_end_the_wait_for_the_vote_after_a_pause` and the script after it in `internal/core/testdata/contradictions.txt`.
