# `dutyd quorum` reported a lost quorum if the operators' cluster IDs differed

- **Found by** a model tester.
- **Symptom:** Two of four operators listed the validators without an ID. Every duty had a quorum, and the command exited with 1.
- **Cause:** A cluster's members were the nodes that used its ID.
- **Fix:** They are the nodes that list one of its validators. `--cluster` and Prometheus select by ID, and the manual says that they need equal ones.
- **Cost:** Such validators appear in one row per ID.
- **Test:** `TestMarginCountsAnOperatorThatUsesAnotherClusterID` in `internal/inspect`.
