# A gateway's list took 30 s to fail

- **Found by** recorded histories with overlapping faults.
- **Symptom:** With one replica paused and one down, `/v1/validators` had no answer within the client's 3 s. A model tester
  saw `dutyd quorum` and its exporter wait the 30 s too.
- **Cause:** A request waits for two unreachable replicas, because a pause of the gateway makes all look so.
- **Fix:** It ends once all pending replicas have been unreachable for 1 s, which can precede the request.
- **Cost:** None.
- **Test:** `TestListFailsSoonBesideTwoHungReplicas`.
