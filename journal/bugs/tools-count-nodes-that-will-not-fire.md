# maintenance and quorum counted nodes that would not fire

- **Found by** model testers, in eight scripts.
- **Symptom:** `maintenance` printed "Costs nothing" before a stop that lost every duty of 8 slots. `quorum` said `healthy` without a margin.
- **Cause:** `ready` and `voting` described the present slot and whole duty types. They ignored the next epoch, a replica's list, a fence that only one replica had, and attestations that were fired on a fork. A gateway took each `fenced` flag from the first answer.
- **Fix:** [One answer](../capacity-reports.md) from the status, with a digest of the list and a count of the blocked validators.
- **Cost:** A stop that reaches the next epoch waits for the others' prefetch, up to 57 s. After a reorg of the dependent root, a node is not ready until the epoch ends.
- **Test:** `next_epoch_test.go` in `internal/maintenance`; `spares_test.go` in `internal/replicas`; `TestNodeReportsTheAttestationsThatAReorgHasMovedAfterTheirFiring` in `scheduler`.
