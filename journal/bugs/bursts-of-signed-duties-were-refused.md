# The Beacon API refused an ordinary client's bursts

- **Found by** a tester (model-labelled), who compared the daemon with `9805b366`. The older binary served every request below. No release had the fault.
- **Symptom:** Beside one event stream from a second address, 1,226 of 3,000 concurrent attestations succeeded at an upstream of 100 ms, and the others were never published. With 1,024 files, 13 of 64 requests that waited at the gate failed, and so did 53 to 95 of 300 TLS connections that one thread opened at once. With 1,024 files and three upstreams, a client's third set of topics got 503.
- **Cause:** At the limit of connections, a flow counted as stalled after a twelfth of a slot unless only one address was connected, and a new connection after 100 ms. The larger pools had also lowered the scaled limit of topic sets, of which one client gets two thirds.
- **Fix:** Signed duties and gated requests have a slot, whoever else is connected. New connections are not closed in the first twelfth of a slot after the table was half empty. The limit of topic sets is at least 6.
- **Cost:** Such requests can keep another client's new connections waiting for a slot. In the phase `signing` of `beacon-load`, on a busy host, the client lost 35 and 27 of about 197 requests instead of 7 and 9. At a small file limit, streams can use up to 4 more descriptors for each upstream.
- **Rejected:** A slot for every publication raised that loss to 99 and 82. A twelfth of a slot for each new connection raised the loss of the phase `stalled` from about 20 to 100. A slot for TLS handshakes saved only 78 of 331 connections in a burst of 1,500, whose client needed over a second to start them. That burst still loses connections.
- **Tests:** `TestSlowPublicationsAreServedBesideASecondClient`, `TestGatedRequestsAreServedBesideASecondClient`, `TestBurstOfConnectionsCanPrecedeItsRequests` and `TestClientGetsFourSetsOfTopicsAtASmallFileLimit` in `internal/beaconapi`.
