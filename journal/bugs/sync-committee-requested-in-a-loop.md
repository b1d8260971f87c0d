# An upstream without a vote was asked for the sync committee in a loop

- **Found by** a model tester.
- **Symptom:** An upstream whose header route failed got 86 such requests in 25 s. No duty was lost.
- **Cause:** It still held the root in use, so it was asked. Each response was dropped, because it had no vote.
- **Fix:** It is not asked while its response would be dropped.
- **Cost:** None.
- **Test:** `upstream_without_a_vote_is_not_asked_for_the_sync_committee` in `internal/core/testdata/vote.txt`.
