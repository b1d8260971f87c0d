# An old head that became the dependent root was never believed

- **Found by** a model tester.
- **Symptom:** Without an event stream, a short reorg to an earlier block cost a whole epoch: 136 of 392 duties were lost or wrong.
- **Cause:** A head that a probe had returned to was distrusted until a probe saw its direct child, and an announced head until an event named it as a root. Neither need ever come.
- **Fix:** Such a root is believed once every response has named it for one lease, under headers past the boundary. Until then it is a rival. A header before the boundary, or any other root, starts the lease again. A root that is held as final already is never distrusted.
- **Cost:** Such a reorg suspends duties for one lease. A balancer that sends all headers to a current backend and all duty requests of a whole lease to a frozen one gives the same responses, and is now believed. The script `backend_that_is_behind_does_not_make_an_old_head_a_final_root` demanded the opposite for 25 s, so it now has a right answer within each lease.
- **Test:** `old_head_that_becomes_the_final_root_is_accepted_after_one_lease`, `announced_block_that_becomes_the_final_root_is_accepted_after_one_lease`, `final_root_that_an_upstream_restarts_at_is_confirmed_once_it_has_caught_up` in `internal/core/testdata/recovery.txt`.
