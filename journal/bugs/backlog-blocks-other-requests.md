# One backlog took the connections of all forwarded requests

- **Found by** a model tester.
- **Symptom:** Registrations at a slow beacon node kept a block request from it. A hung beacon node blocked a healthy one behind the same host and port.
- **Cause:** All upstreams and routes shared one transport with 64 connections per host.
- **Fix:** Each upstream has a transport for reads, one for signed messages, and one for each kind of setting.
- **Cost:** A hung upstream can hold 224 connections instead of 64.
- **Test:** `TestNoBacklogOccupiesTheConnectionsOfAnotherUpstreamOrClass` in `internal/beaconapi`.
