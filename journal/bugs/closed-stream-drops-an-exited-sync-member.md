# A later election dropped an exited member of the sync committee

- **Found by** a model tester, from the code, and reproduced in a script.
- **Symptom:** Sync queries became `unresolved` after a stream had closed.
- **Cause:** The close removed the only vote that had the exited validator. The other upstreams reject it, and their committee replaced the complete one.
- **Fix:** A committee stays if the winner agrees with it on all validators that the winner covers, and may lack an exited one.
- **Cost:** None.
- **Test:** `committee_keeps_an_exited_member_whose_only_voter_is_gone`.
