# Clients that stopped reading /v1/validators exhausted a gateway's memory

- **Found by** model testers.
- **Symptom:** With 400,000 validators and a cap of 1.5 GiB, 16 stalled readers ended the process.
- **Cause:** Each reader kept its own merged list, about 85 MiB, for up to 2 minutes. A node's readers share one.
- **Fix:** Readers of equal lists share one copy. Different lists can hold three times the longest one's validators, and a further request gets 503.
- **Cost:** One comparison of the list per request.
- **Test:** `TestStalledReadersHoldABoundedNumberOfLists` in `internal/daemon`.
