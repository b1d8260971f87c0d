# The npm package `eventsource` never finished a range at a gateway

- **Found by** a model tester, on real processes. [A fix](gateway-cursor-skips-events.md) had caused it, and no release had it.
- **Symptom:** With one replica down, version 4.1.0 connected 40 times in 10 s, and got the last slot's 47 duties each time. The EventSource of Node.js stopped.
- **Cause:** The range's last ID had no `data` field. The standard keeps such an ID, but that package drops it. `make test-eventsource` reads only a node.
- **Fix:** The ID belongs to an event `end` with empty data. With `data: {}`, three of this project's own parsers would have taken it for a duty event.
- **Cost:** A parser must skip an event of an unknown kind, as the Go client of 0.4.0 does.
- **Test:** `TestGatewayFiresWhileTwoReplicasRun` compares the bytes. No committed test runs that package against a gateway.
