# A fork won because the vote against it was discounted

- **Found by** seeds 61000564, 62000845 and 62000279.
- **Symptom:** A minority fork's duties fired, or were answered, beside a healthy upstream.
- **Causes:**
  - Before Fulu, a healthy upstream predicted proposers from its own previous root, which was not the one in use. That counted as a contradiction, and an inconsistent view had no vote against the fork.
  - The default vote of an upstream that had reported no root supported the root in use.
  - A lower provisional root counted as an ancestor of the fork, although the headers showed a sibling.
  - Views in empty slots did not count beside a current view with the same root.
- **Fix:** Each of the four is corrected where it arose: `mayBePredictedProposerSet`, `lacksRequiredVotes`, `mayPrecede` and `countLargestGroup`.
- **Failed attempt:** Counting a sibling at any distance. A first upstream that lagged by 28 slots on an orphan then delayed duties, in 21 of 60 runs of seed 77000347 instead of 1.
- **Cost:** Neither root is used in those splits. With a dead first upstream and a fork, that is 4% of the canonical firings of 200 aimed plans.
- **Tests:** `TestOnlyReportedRootsCountInASplit`, and the plans `predicted_proposers_do_not_discount_a_healthy_upstream`, `old_heads_of_two_branches_are_no_ancestors` and `old_heads_support_the_dissent_of_their_branch`.
