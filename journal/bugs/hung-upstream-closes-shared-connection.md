# A hung upstream closed another one's HTTP/2 connection

- **Found by** a model tester.
- **Symptom:** With two upstreams behind one gateway, the healthy one lost its stream every 16 s. A reorg in that gap fired orphaned duties.
- **Cause:** [Activity](slow-route-closes-shared-connection.md) was recorded per upstream, and a transport shares a connection per host.
- **Fix:** It is recorded per connection. The host's own requests are still not visible.
- **Cost:** One HTTP trace per request.
- **Test:** `TestSlowRouteDoesNotCloseAWorkingHTTP2Connection`, whose other requests now come from a second upstream.
