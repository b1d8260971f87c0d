# A slow burst of connections was closed, and unused TLS connections were not

- **Found by** model testers. The first is a regression of the connection table.
- **Symptom:** A sole client that wrote to its 128 connections after 2 s lost 64 publications. And 64 TLS connections without a request made each new handshake of their address fail for 30 s.
- **Cause:** A burst had a twelfth of a slot even if no other client was connected. A connection stayed in the flow of handshakes until its first request, where the newest gives way.
- **Fix:** While only one address is connected, a burst and its handshakes have a slot. After its handshake's turn a connection counts as new, where the oldest gives way.
- **Cost:** A sole address's silent connections can delay new ones for a slot, once per burst. Beside a second address, a slow burst [is still closed](../beacon-api-load.md#a-full-table-cannot-serve-both).
- **Test:** `TestSlowBurstOfConnectionsIsServed` and `TestUnusedTLSConnectionsGiveWayToNewOnes` in `internal/beaconapi`.
