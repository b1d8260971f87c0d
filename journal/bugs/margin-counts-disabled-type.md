# The margin counted an operator that had disabled a duty type

- **Found by** a model tester.
- **Symptom:** Operators whose offset left the sync messages no window were ready, and the margin was 1 while those duties had no quorum.
- **Cause:** Neither margin read `disabled_types`.
- **Fix:** Both omit an operator that disables a type which a ready one fires.
- **Tried:** Making the node not ready was rejected: a short slot can disable a type on every operator, and no node of that chain would ever be ready.
- **Cost:** None.
- **Test:** `TestMarginCountsNoOperatorThatDisablesATypeWhichAnotherFires` in `internal/inspect`, and a case in `deploy/prometheus/alerts_test.yaml`.
- **Regression:** A second model tester showed that the rule compared the operators of different clusters. Prometheus now compares the number of disabled types inside a cluster, with [the limits of such counts](margin-ignores-fenced-validators.md).
- **Second fix:** A node is not ready if a type with an offset from its own `duty-offsets` is disabled. That costs the readiness of an operator who disabled a type on purpose. `TestNodeIsNotReadyIfItsOffsetDisablesAType` in `scheduler` covers it. With the chain's own offset the node stays ready (the expected failure `TestNodeIsNotReadyIfMaxDriftDisablesAType`).
- **Undone:** Making that node not ready too passes the test. A model tester then ran four default operators at 2 s slots across Gloas: both margins went to -3 and `quorum_lost`, although every other duty had its quorum. Readiness is one bit, so a margin cannot tell a type that all disable from a failed node.
- **Closed** by [the exporter and readiness per type](../quorum-exporter.md).
