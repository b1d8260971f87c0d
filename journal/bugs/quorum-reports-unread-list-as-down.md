# `dutyd quorum` reported an operator with an unread list as down

- **Found by** a model tester.
- **Symptom:** During an upgrade from 0.1.0, which lacks `/v1/validators`, healthy clusters were `quorum_lost`.
- **Cause:** A failed list request discarded the status.
- **Fix:** The operator is up, and a cluster whose margin depends on it is `unknown`. The tester's script expects exit status 0, which would have to assume that the operator serves the cluster; an operator with another list gives the same responses.
- **Cost:** The exit status stays 1 until all operators are upgraded.
- **Test:** `TestMarginCountsReadyOperatorsOnOneRoot` in `internal/inspect`.
