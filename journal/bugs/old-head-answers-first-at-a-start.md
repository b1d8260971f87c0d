# At a start, an upstream that was a few slots behind decided a root alone

- **Found by** a model tester, as a lead. A script confirmed it.
- **Symptom:** Queries returned the duties under its old head as verified, although a healthy upstream answered 100 ms later.
- **Cause:** Only a head that is 8 slots old counted as catching up at a start, and a pending view has no root to vote for there.
- **Fix:** An old head of a minority is contested until the other upstreams have named their first roots.
- **Cost:** After a start in empty slots at a boundary, beside a hung upstream, queries and duties wait 3 s, a duty at most until 100 ms and one commit before its deadline. At first a duty waited only 1 s, and fired under the old head if the healthy upstream took longer. A sole upstream is believed, because empty slots give the same input.
- **Test:** `start_beside_an_upstream_that_is_a_few_slots_behind_waits_for_the_other` in `internal/core/testdata/degraded_voters.txt`. The two scripts before it and the two after it state further leads of the testers, which did not reproduce. `old_head_does_not_fire_at_a_start_before_a_slow_upstream_has_answered` in `unseen_changes.txt` covers the firing.
