# A gateway listed validators as fired that one replica could fire

- **Found by** a model tester, on real processes.
- **Symptom:** One replica had fenced a cluster, and another had a full disk. The gateway fired 0 of 54 attestations, and `dutyd quorum`
  said healthy.
- **Cause:** Each unfenced row counted as a replica that fires the validator.
- **Fix:** The row of a replica that cannot fire does not, and such an answer does not complete the list. The exporter reads a gateway's
  list again when a replica's state changes.
- **Cost:** While a replica cannot fire, a list waits for all three.
- **Test:** `TestUnableReplicaFiresNoValidator`.
