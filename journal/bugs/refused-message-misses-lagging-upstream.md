# A message that the best beacon node refused never reached a lagging one

- **Found by** a model tester, from reading.
- **Symptom:** The best beacon node answers a block or an attestation with 400, as an outdated release does for a new route. A second node that is a block behind is never asked.
- **Cause:** The refusal was final beside a worse node, and that also ended the failover.
- **Fix:** The remaining nodes get the message in the background. The client still gets the refusal at once, because a lagging node's acceptance says little.
- **Cost:** An invalid message is sent to every node.
- **Test:** `TestRefusedMessageReachesALaggingUpstream` in `internal/beaconapi`.
