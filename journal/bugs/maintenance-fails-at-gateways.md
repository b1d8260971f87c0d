# maintenance lost its turns with two gateways, and never returned with distant replicas

- **Found by** model testers.
- **Symptom:** Two replicas' commands returned together through different gateways. With replicas 2 ms away, `--wait` at a gateway passed every window.
- **Cause:** An announcement was a subscription at one gateway process. At the window, the command read the upcoming duties again, which took a gateway longer than the window's 500 ms.
- **Fix:** A command also announces at its replica, and every gateway shows that. At the window it reads the duties again only if the status shows a change.
- **Cost:** A replica's command waits 3 s instead of 2, because a gateway polls once a second.
- **Test:** `TestReplicasTakeTurnsThroughDifferentGateways` and `TestWaitReturnsAtAGatewayWithDistantReplicas` in `internal/maintenance`.
