# The old head of a node without its execution client became the next root

- **Found by** [a review of the servers' sources](../beacon-api-review.md), and reproduced in a script. No real node was tried.
- **Symptom:** The only beacon node lost its execution client and stopped importing blocks. Its head became the next boundary's root, so a whole epoch of wrong duties fired.
- **Cause:** Headers and duties are those of a chain in empty slots. `el_offline` was decoded, but not read.
- **Fix:** While the root in use is a head that is 3 slots old, its upstreams are asked for their sync status once per slot. The root has an evidence conflict if all report the flag with that head.
- **Cost:** One request per upstream and slot, only in 3 or more empty slots across an epoch's start. If the slots are really empty while the execution client is offline, those duties are missed. Before Fulu, up to three proposals can still fire first.
- **Tests:** `internal/core/testdata/offline_execution.txt`.
