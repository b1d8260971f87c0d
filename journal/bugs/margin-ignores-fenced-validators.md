# The margin counted operators that could not fire for a validator

- **Found by** a model tester.
- **Symptom:** After two operators had moved a cluster, 33 of 33 attestations lacked a quorum while `dutyd quorum` and Prometheus showed a margin of 1. So did Prometheus with a validator on only two operators, and both with an operator on another network.
- **Cause:** A fence of added validators leaves a node ready, and no API named them. The rules compared no counts, and a node without the median epoch had no root to differ in.
- **Fix:** `/v1/validators` and a metric show the fence. Both margins omit an operator that can fire for fewer validators than another, or is on another chain. A validator that all have fenced does not count, unless `dutyd quorum` sees a recent firing of it.
- **Tried:** Counting every fence made the healthy addition in `test/deploy` exit with 1.
- **Cost:** One more series per cluster. A rolling addition alerts until the last fence ends. Prometheus still has no margin for a cluster that fewer scraped operators than the threshold have ever listed, because the others may not be scraped.
- **Test:** `TestMarginCountsNoOperatorThatHasFencedTheValidator` and `TestMarginCountsNoOperatorOnAnotherChain` in `internal/inspect`, and two cases in `deploy/prometheus/alerts_test.yaml`.
- **Later:** A second model tester showed that an operator that was not ready set the count for the others, which is fixed. **Open:** Prometheus has counts, not lists. It misses operators that lack equally many validators or have all fenced the same ones, and overstates the loss if they lack different ones. The exact margin needs a series per validator. `TestMarginOfOperatorsThatLackDifferentValidators` in `test/deploy` is expected to fail.
- **Wrong guess:** Taking any recent firing as proof that a fenced validator is not new. A new validator's other duties fire before its fence ends, so the healthy addition in `test/deploy` exited with 1 again. Only attestations count.
- **Second fix:** A checksum per cluster shows operators with equally many but different validators, as after one mistyped index. Only those with the most common checksum count. It costs one more series per cluster and operator, and shows the difference 15 s late, so that an exit between two scrapes raises nothing. `TestClusterChecksumDependsOnlyOnTheSetOfValidators` in `cmd/dutyd` and two rule tests cover it.
- **Closed** by [the exporter and readiness per type](../quorum-exporter.md).
