# One forked upstream of three blocked duty requests until the next block

- **Found by** a model tester, with real processes.
- **Symptom:** A validator client got 503 for the proposers of an epoch whose first block it had to propose.
- **Cause:** Only a later block of the majority ended a view conflict.
- **Fix:** The majority is probed 3 s after the dissent, and its answers end the conflict.
- **Limit:** That does not apply once the fork has a later head than the majority. A majority that froze before a reorg answers too, and its stale answers would have no end.
- **Cost:** One probe of the majority per dissent. Beside a frozen majority, answers are stale from 3 s after the reorg until the next block.
- **Test:** `majority_that_answers_3_s_after_a_dissent_ends_the_view_conflict`. Two scripts of `vote.txt` required the wait for a block: one now has a fork with a later head, and the other ends after 3 s.
