# A stopped target raised a false `DutydQuorumLost`

- **Found by** a model tester.
- **Symptom:** An operator who monitored only its own three processes retired two, and the third cluster had a margin of -2. A cluster whose validators exited while one operator was down had -3.
- **Cause:** A stopped target without clusters counted as one that had never answered, which can belong to any cluster. A stopped target kept its clusters whatever the others reported.
- **Fix:** Only a target that has never been ready can belong to any cluster. A stopped one loses a cluster that a ready one lists without active validators, or that the threshold has dropped, if no other target has any.
- **Cost:** One series per target.
- **Test:** Two cases in `deploy/prometheus/alerts_test.yaml`.
- **Regression:** A second model tester stopped two operators before their first validator activated, and no alert fired. A target with pending or unknown validators can belong to any cluster too.
  An operator that had just added the cluster also cleared the alert during its lookup, so only a former member shows an exit.
