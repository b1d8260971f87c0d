# No alert when two operators dropped a cluster

- **Found by** a model tester.
- **Symptom:** The cluster lost every duty, and Prometheus had no margin for it.
- **Cause:** The margin is suppressed for a cluster with fewer scraped members than the threshold, and a ready operator stopped being a member at once.
- **Fix:** The suppression counts former members while they are scraped and another still serves the cluster.
- **Rejected:** Keeping a margin that has once existed: it would never end after the targets are removed.
- **Cost:** A cluster that moves away alerts until its last scraped operator has dropped it.
- **Test:** `deploy/prometheus/alerts_test.yaml`.
