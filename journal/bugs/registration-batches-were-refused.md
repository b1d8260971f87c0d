# Concurrent registrations were refused at a slow relay

- **Found by** a model tester, as a regression of the connection table.
- **Symptom:** With 1,024 open files, most of 240 concurrent batches got 503 or lost their connection.
- **Cause:** Each held a connection until the relay had answered, so their flow filled the table and counted as stalled.
- **Fix:** Beyond a quarter of the connection limit, a registration gets 202 and enters the log of settings, whose replay sends it. Letting them wait in the kernel's queue, as before
  the regression, would hold the client's next attestation behind them for 22 s in that test.
- **Cost:** The client learns of no failure of those, and a restart loses them until its next request. They are sent one at a time.
- **Test:** `TestRegistrationsAtASlowRelayAreNotRefused` in `internal/beaconapi`.
