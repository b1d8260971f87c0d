# A host's transport kept a dead HTTP/2 connection

- **Found by** a model tester.
- **Symptom:** Nothing fired for 140 s beside a reachable upstream.
- **Cause:** Every retry shared the connection, and cancelling a request does not close it.
- **Fix:** A request for a small document closes its HTTP/2 connection after 13 s [without any data](slow-route-closes-shared-connection.md).
- **Cost:** A server that hangs on such a request, and sends nothing else, also loses the other requests of that connection.
- **Test:** `TestSilentHTTP2ConnectionIsReplaced`.
