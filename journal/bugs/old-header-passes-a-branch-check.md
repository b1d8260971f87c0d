# The proposers of a lagging backend passed a branch check

- **Found by** long seeds 9002476 and 9002485. A model traced the second.
- **Symptom:** A proposal fired under the right root for a validator that had none.
- **Cause:** A balancer's backend that was epochs behind served the next epoch's v1 proposers and the check's four headers. The current backend served its four one-index requests, as happens once in 256 checks.
- **Fix:** A header from before the boundary fails the check, since that head cannot descend from the root.
- **Cost:** None.
- **Test:** `v1_proposers_of_a_backend_before_the_boundary_fail_the_branch_check` in `internal/core/testdata/contradictions.txt`.
