# Idle connections above the limit failed `/livez`

- **Found by** a model tester.
- **Symptom:** 64 connections without a request made the server close every new one.
- **Cause:** The listener closed the newest connection above the limit, and those it kept could serve only `/livez`.
- **Fix:** It closes the oldest, and such a connection serves any one request but a subscription.
- **Cost:** A slow response above the limit can be cut off by 64 newer connections.
- **Test:** `TestIdleConnectionsOverTheLimitFailNoProbeOrQuery` in `internal/httpapi`.
