# An exited member of the sync committee was `not_assigned` if the upstream rejected it

- **Found by** a model, with the simulator's check of convergence.
- **Symptom:** The member's query, its cluster's and that of all validators denied its duties.
- **Cause:** [The isolation of rejected validators](rejected-validator-fails-others.md) treated each inactive one as having no duty. A member serves for up to two periods after its exit.
- **Fix:** Those queries are `unresolved` while the validator was still active when the committee was drawn. The other members fire.
- **Tried:** Counting it as uncovered, like an active one, was rejected: the node would be not ready and repeat the request for two days, although no response can add the duty.
- **Cost:** Beside such a server, these sync queries are unresolved for up to 54 hours after each exit on mainnet, also if the validator is no member. Removing it from the list ends that. No current server is known to reject it.
- **Test:** The plan `rejected_validator_is_in_the_sync_committee`, and `TestOmittedExitedValidatorMayBeAMemberUntilACommitteeIsDrawnWithoutIt`.
