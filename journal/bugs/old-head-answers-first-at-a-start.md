# At a start, an upstream that was a few slots behind decided a root alone

- **Found by** a model tester, as a lead. A script confirmed it.
- **Symptom:** Queries returned the duties under its old head as verified, although a healthy upstream answered 100 ms later.
- **Cause:** Only a head that is 8 slots old counted as catching up at a start, and a pending view has no root to vote for there.
- **Fix:** An old head of a minority is disputed until the other upstreams have named their first roots.
- **Cost:** After a start in empty slots at a boundary, beside a hung upstream, queries wait 3 s and duties 1 s. A duty still fires under the old head if the healthy upstream takes longer than that second. A sole upstream is believed, because empty slots give the same input.
- **Test:** `start_beside_an_upstream_that_is_a_few_slots_behind_awaits_the_other` in `internal/core/testdata/impaired_voters.txt`. The two scripts before it and the two after it state further leads of the testers, which did not reproduce.
