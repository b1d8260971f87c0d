# The margin counted operators that could not fire for a validator

- **Found by** a model tester.
- **Symptom:** After two operators had moved a cluster, 33 of 33 attestations lacked a quorum while `dutyd quorum` and Prometheus showed a margin of 1. So did Prometheus with a validator on only two operators, and both with an operator on another network.
- **Cause:** A fence of added validators leaves a node ready, and no API named them. The rules compared no counts, and a node without the median epoch had no root to differ in.
- **Fix:** `/v1/validators` and a metric show the fence. Both margins omit an operator that can fire for fewer validators than another, or is on another chain. A validator that all have fenced is new, and does not count.
- **Tried:** Counting every fence made the healthy addition in `test/deploy` exit with 1.
- **Cost:** One more series per cluster. A rolling addition alerts until the last fence ends. Prometheus still has no margin for a cluster that fewer scraped operators than the threshold have ever listed, because the others may not be scraped.
- **Test:** `TestMarginCountsNoOperatorThatHasFencedTheValidator` and `TestMarginCountsNoOperatorOnAnotherChain` in `internal/inspect`, and two cases in `deploy/prometheus/alerts_test.yaml`.
