# The client and the example signer discarded firings before their deadline

- **Found by** a model tester.
- **Symptom:** With an NTP source at 2 s slots, or after a step that dutyd had rejected, every aggregation was `expired`.
- **Cause:** Both compared the wall clock with `slot_end`, and ignored `deadline`, which is exact on the daemon's host.
- **Fix:** They evaluate both. If the results differ, `clock.latest` of the daemon's status plus the request's duration decides. That also covers a backward step, after which the old check accepted late events.
- **Rejected:** Trusting `deadline` for a loopback URL: a tunnel or a sidecar makes a remote daemon look local, and its clock can be a minute off.
- **Cost:** One status request per event while the two differ; none with default settings and a right clock.
- **Test:** `TestDaemonClockDecidesIfTheDeadlinesDisagree` in `client`, and a test of `examples/signer`.
