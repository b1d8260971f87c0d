# The Go client retried on dead connections

- **Found by** two model testers.
- **Symptom:** After established connections went silent, a subscription behind an HTTP/2 proxy never resumed. Over HTTP/1.1, each pooled connection added 10 s.
- **Cause:** The idle timeout cancelled only the request, and the next attempt took a connection from the same pool.
- **Fix:** The timeout also closes the stream's connection and the pool's idle ones.
- **Rejected:** A private transport for streams: it would not help a host that passes its own `HTTPClient`.
- **Cost:** Queries in flight on that HTTP/2 connection fail. A custom transport without `CloseIdleConnections` still pays 10 s per pooled connection.
- **Test:** `TestSubscriptionResumesOnANewConnectionAfterSilence` in `client`.
