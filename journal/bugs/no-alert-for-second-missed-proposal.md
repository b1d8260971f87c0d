# No alert for a proposal that a second restart missed

- **Found by** a model tester.
- **Symptom:** In half of the runs, the counter was 1 at every scrape of both processes.
- **Cause:** A process counts its downtime before its first scrape, and `increase()` sees no reset.
- **Fix:** The four alerts on counters also fire on a non-zero value in a process's first ten minutes. `DutydMissedProposal` includes unconfirmed proposals.
- **Cost:** None.
- **Test:** `deploy/prometheus/alerts_test.yaml`.

The tester's script starts Prometheus seconds after the first miss, and takes the first alert for that of the second. The new rule rightly alerts on the first miss too, so the script
ends early with a harness error. Alerting only after a restart that Prometheus has seen would satisfy it, but would miss a process that returns under a new `instance` label.
The rule test replaces the script, with 18 minutes between the two misses.
