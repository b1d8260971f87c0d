# Both margins counted operators that fired an orphaned root through an outage

- **Found by** a model tester.
- **Symptom:** Two operators lost their upstreams before a reorg. 140 of 145 attestations lacked a quorum, at a margin of 1.
- **Cause:** The status named no root for an unverified set, and an operator without a root counted as agreeing.
- **Fix:** The status names the root of every set that the node holds for firing.
- **Cost:** `dependent_root` in the status no longer implies a confirmation; `reason` says that.
- **Test:** `status_names_the_root_of_an_unverified_set` in `internal/core/testdata`.
