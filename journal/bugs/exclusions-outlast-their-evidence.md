# A branch stayed excluded after its upstream had chosen it

- **Found by** seed 112 and long seed 2000217, traced by a model.
- **Symptom:** An upstream that was catching up announced its return to a branch, and orphaned attestations went on firing. Another had moved to a lower head on a new branch, whose roots were in use, and the next epoch's first proposal was lost.
- **Cause:** An event that a probe had overtaken did not end its branch's withdrawal. A lower head stayed marked as a frozen backend's until a child of it appeared.
- **Fix:** Every head event ends the withdrawal of its branch. The mark ends when that head's roots replace final ones.
- **Cost:** None known.
- **Test:** `late_event_ends_the_orphaned_state_of_its_branch`, `lower_head_whose_branch_is_in_use_becomes_the_next_root` in `internal/core/testdata/contradictions.txt`.
