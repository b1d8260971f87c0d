# No alert fired for a dead signer at a gateway, or beside a monitor

- **Found by** model testers.
- **Symptom:** `DutydNoSubscriber` stayed silent without any signer.
- **Cause:** The rule needed `dutyd_validators`, which a gateway lacks. `dutyd_subscribers` counted `dutyd watch`.
- **Fix:** The rule also accepts a gateway with a voting replica, and the gauge omits observers.
- **Cost:** One signer at any gateway of a job suppresses the alert for the job's other gateways, which can be spares.
- **Test:** `TestMonitorsAreNoSubscribers` in `internal/telemetry`; `deploy/prometheus/alerts_test.yaml`.
