# No alert fired for a dead signer at a gateway, or beside a monitor

- **Found by** model testers.
- **Symptom:** `DutydNoSubscriber` stayed silent without any signer.
- **Cause:** The rule needed `dutyd_validators`, which a gateway lacks. `dutyd_subscribers` counted `dutyd watch`.
- **Fix:** The rule also accepts a gateway with a voting replica, and the gauge omits observers.
- **Cost:** A spare gateway without a signer raises the alert.
- **Test:** `TestMonitorsAreNoSubscribers` in `internal/telemetry`; `deploy/prometheus/alerts_test.yaml`.
