# A restarting beacon node never got its settings again

- **Found by** a model tester, twice.
- **Symptom:** A beacon node restarted behind a proxy that answers 404 without a backend, and 4 of 4 blocks paid the zero address. Another returned at an older head, refused the
  proposer preferences for an unknown root, and built 4 of 4 blocks without them.
- **Cause:** Every 400 or 404 ended the replay, whatever the node's state.
- **Fix:** A refusal is final only from a node at the winning head whose event stream is open, and never for fee recipients. That head must have been seen since the stream opened:
  without this, the second script still failed in 4 of 8 runs, and now in none of 16.
- **Cost:** A node without an event stream gets a refused setting again, with a backoff of up to an epoch.
- **Test:** `TestSettingIsRepeatedAfterARefusalDuringARestart` in `internal/beaconapi`.
