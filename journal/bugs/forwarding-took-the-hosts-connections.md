# Forwarded requests took the scheduler's connections of a host's transport

- **Found by** a model tester, from reading.
- **Symptom:** With `MaxConnsPerHost` in `Config.HTTPClient`, hung requests of a Beacon API client kept the duties `unresolved` after a reorg. The lead's other half, a missing limit per
  upstream, had been fixed by the pools' permits.
- **Cause:** Every pool used the host's transport itself.
- **Fix:** Each pool clones an `*http.Transport`. The clone of an empty one offers HTTP/2 without speaking it, so that is enabled explicitly.
- **Cost:** The host's limit no longer bounds the forwarded requests, and a protocol of `RegisterProtocol` does not apply to them. Another type of `RoundTripper` is still shared.
- **Test:** `TestForwardedRequestsLeaveTheHostsConnectionsToTheScheduler` and `TestCloneOfAnEmptyTransportReachesAnHTTP2Server` in `internal/beaconapi`.
