# The second upstream's wrong sync committee overrode a healthy first

- **Found by** a model tester, with real processes.
- **Symptom:** No listed validator was a member. The second upstream served the previous period's committee, and its duties fired.
- **Cause:** Rows won a tie against an empty response.
- **Fix:** Neither is used, and both upstreams are asked again with a backoff. Letting the first win was rejected: a first upstream that lacks the committee gives the same input, and `not_assigned` would then be wrong.
- **Cost:** With two upstreams, sync duties are `unresolved` and the node is not ready while either has that fault. If it is the first, those duties are lost; they fired before. Three upstreams decide it.
- **Tests:** `sync_committee_of_the_second_does_not_override_an_empty_first`. The script `upstream_that_serves_only_empty_committees_causes_no_wrong_answer` required the second's rows for that same input, and now requires `unresolved` and the recovery.
