# A list that returned to an earlier one left the sync committee unresolved

- **Found by** a model tester, from the code, and reproduced in a script.
- **Symptom:** After the lists A, B and A, sync duties were `unresolved` although an upstream answered.
- **Cause:** That upstream's vote for A counted as given, so it was not asked, and only a new vote started an election.
- **Fix:** An open vote is counted whenever one of its responses covers the list and the committee in use does not.
- **Cost:** None.
- **Test:** `earlier_sync_vote_is_elected_when_it_covers_the_list_again`.
