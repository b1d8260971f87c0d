# A slow name server made all replicas unreachable

- **Found by** a model that read the code.
- **Symptom:** With a lookup of 1.2 s, the gateway never connected.
- **Cause:** The dial's timeout of 1 s included the lookup, and cancelled it each time.
- **Fix:** It starts with the first socket. A lookup has 15 s.
- **Cost:** A dial can outlive its request by that long.
- **Test:** `TestReplicaIsReachableThroughASlowNameServer`.
