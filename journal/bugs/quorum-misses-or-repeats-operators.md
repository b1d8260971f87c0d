# quorum exited with 0 without a cluster, and counted two gateways as two operators

- **Found by** model testers.
- **Symptom:** With all operators of 5,000 clusters down, the others were `healthy` and the exit status 0. Two gateways of the same replicas gave a margin that did not exist.
- **Cause:** Only the exporter checked that its report was complete. Distinctness compared slot event IDs, which differ between gateways.
- **Fix:** The command shares the exporter's check, which now also needs each selected cluster. Two gateways with a common replica ID are an error.
- **Cost:** Without `--cluster`, three silent operators fail the command, whichever clusters they serve.
- **Test:** `TestReportFailsWhileAllOperatorsOfAClusterCanBeDown` and `TestGatewaysOfOneReplicaAreNotDistinct` in `internal/inspect`.
