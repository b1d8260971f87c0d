# After a postponed fork, the stored spec excluded the only live upstream

- **Found by** a model tester.
- **Symptom:** 528 of 784 duties were lost until the second upstream returned.
- **Cause:** Only a majority could take back a fork that had started by the clock.
- **Fix:** That holds only for a fork that has had a block. The spec of an excluded upstream is polled.
- **Cost:** A node that was stopped across a real fork follows a sole upstream that has missed it, until another answers.
- **Test:** `lone_voter_takes_back_a_fork_that_has_had_no_block` and `spec_of_an_upstream_on_another_fork_is_polled` in `internal/core/testdata/identity.txt`.
