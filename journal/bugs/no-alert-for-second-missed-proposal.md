# No alert for a proposal that a second restart missed

- **Found by** a model tester.
- **Symptom:** In half of the runs, the counter was 1 at every scrape of both processes.
- **Cause:** A process counts its downtime before its first scrape, and `increase()` sees no reset.
- **Fix:** The four alerts on counters also fire on a non-zero value in a process's first ten minutes. `DutydMissedProposal` includes unconfirmed proposals.
- **Cost:** None.
- **Test:** `deploy/prometheus/alerts_test.yaml`.
