# A restart of Prometheus hid a lost quorum for 5 minutes

- **Found by** a model tester.
- **Symptom:** Two operators stopped during the restart, or split after one across an epoch's start. The margin stayed 1, and in the second case a rule failed.
- **Cause:** Prometheus writes no staleness marker for a scraped or recorded series that ends during its restart.
- **Fix:** The quorum rules omit samples that are older than their target's last scrape or the current evaluation, and record 0 for an unavailable operator.
- **Cost:** With [the checksum](margin-ignores-fenced-validators.md), an evaluation of 10,000 clusters of four operators takes 12 s instead of 9 s (static exporters, three samples each, on a busy host). The alerts of a single node can still show a state from before the restart for 5 minutes.
- **Test:** Two cases in `deploy/prometheus/alerts_test.yaml`.
- **Regression:** A second model tester added a target label at the restart, and the old series made every operator unavailable. The newest series of an operator now counts, and only if another operator still has the cluster. Two more cases cover that.
- **Second fix:** A model tester saw a margin that was too low after a restart that removed the parameter `clusters`: operators that returned then were missing from the old series of their cluster. The model that fixed it found the same after a change of labels and an exit, where each target had two checksums. A target without the parameter now belongs to the cluster without an ID at once, and two checksums are not compared for those 5 minutes. That costs one more pass over the clusters' series. Two cases cover it.
