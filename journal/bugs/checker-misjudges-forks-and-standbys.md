# The checker reported two right runs as wrong

- **Found by** seeds 61000691 and 62000373.
- **Symptoms and causes:**
  - `orphaned_definition`: the first upstream announced a fork, and its requests failed. It counted as serving nothing, although its events renewed its lease.
  - `unlisted_validator`: validators left and returned while a standby ran. The primary, which returned to an unchanged list, was held to that removal.
- **Fix:** A notice against such a stream counts from the end of its lease. A removal inside a standby's run does not bind the primary.
- **Cost:** None. A reorg after the last event, or a silent stream, is judged as before.
- **Tests:** The plans `stream_of_a_fork_renews_its_lease_while_requests_fail` and `validators_leave_and_return_during_a_standby`.
