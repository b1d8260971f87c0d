# A downtime of Prometheus cleared `DutydQuorumLost` for good

- **Found by** a model tester.
- **Symptom:** Two operators had dropped a cluster. After Prometheus was down for 310 s, the cluster had no margin and no alert.
- **Cause:** A rule remembered former members through its own last sample, which is visible for 5 minutes.
- **Fix:** Former members have a series of their own, which is read for an hour, like the list of targets.
- **Rejected:** That range over all members, which is 24 million samples per evaluation at 10,000 clusters.
- **Limit:** A longer downtime, a drop during the downtime, or a new database. The metrics then equal those of an operator that monitors only some of the cluster's nodes.
- **Cost:** One series per former member. A cluster that all targets drop, and that fewer than the threshold list again within the hour, keeps its alert.
- **Test:** `TestLostQuorumOutlastsADowntimeOfPrometheus` in `test/deploy`.
