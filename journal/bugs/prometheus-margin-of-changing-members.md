# Prometheus lacked the margin of a cluster that activated in a downtime, and invented one in an upgrade

- **Found by** a model tester.
- **Symptom:** Two operators stopped while a cluster's validators were pending, and it had no margin after their activation. A rolling upgrade from 0.1.0 raised `DutydQuorumLost` for the cluster without an ID.
- **Cause:** A stopped target counted only for the clusters in which it had had an active validator. An upgraded target looked like one that had dropped the cluster without an ID.
- **Fix:** A target also counts toward the threshold of scraped operators for a cluster that it lists without an active validator. The cluster without an ID has no margin while it has both a member without series per cluster, and a former member with them.
- **Limit:** A target of 0.1.0 counts for no named cluster, so `DutydMarginLost` fires before the last upgrade.
- **Cost:** One series per idle cluster and operator.
- **Test:** Two cases in `deploy/prometheus/alerts_test.yaml`.
