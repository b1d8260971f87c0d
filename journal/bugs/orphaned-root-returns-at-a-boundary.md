# An orphaned root came back into use at the next boundary

- **Found by** a model tester.
- **Symptom:** The only upstream restarted on another branch. The next epoch's set was unresolved as orphaned, and then fired when that epoch began.
- **Cause:** The state was derived from the previous boundary's vote, which ends then.
- **Fix:** The root stays orphaned until a view confirms it.
- **Cost:** None.
- **Test:** `orphaned_root_stays_orphaned_when_the_vote_on_its_ancestor_ends` in `internal/core/testdata/contradictions.txt`.
