# The optimistic state neither began nor ended without a probe

- **Found by** a model tester.
- **Symptom:** A server that flags every event stayed `syncing` after it had recovered, and a fork won an epoch. One that had become optimistic stayed `voting`, and held up a new boundary. In seed 7300707, a validated header revived the lease on an optimistic fork's root.
- **Cause:** Only probes show whether the flag lasts, and events make probes unnecessary. The flag belonged to the view, not to the head that had shown the root.
- **Fix:** A flagged view is probed once per lease. A flagged root that a validated view holds too is not suspect. A validated header of an unknown block ends a flagged view's leases, and within a lease of a flagged event it leaves the flag, because it can be another backend's (seed 7300179).
- **Cost:** One header request per lease to a server that flags every event.
- **Test:** `upstream_that_flags_every_event_is_probed_until_it_is_no_longer_optimistic`, `optimistic_upstream_does_not_hold_up_a_new_boundary_whose_root_another_has_validated` in `internal/core/testdata/recovery.txt`.
