# A dead first upstream kept a stored orphan in use

- **Found by** a model tester.
- **Symptom:** After a restart across a reorg, 26 orphaned duties fired after the second upstream had served the new root.
- **Cause:** Until some view has a lease, a failing one votes for the root in use. It won the tie against the rival, and was not awaited.
- **Fix:** Any rival suspends a stored root that has had no supporter.
- **Cost:** `forked-second-costs-duties-after-restart` includes a first upstream that is down.
- **Test:** `dead_first_upstream_does_not_keep_a_stored_root_against_a_candidate_root` in `internal/core/testdata/undecidable.txt`.
