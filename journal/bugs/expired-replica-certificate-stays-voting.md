# A replica with an expired certificate stayed `voting`

- **Found by** a model that read the code.
- **Symptom:** Replays and every new connection failed, while the replica counted as a spare.
- **Cause:** The status requests used one connection from before the expiry.
- **Fix:** A status request closes such a connection, and so repeats the handshake.
- **Cost:** With two expired certificates the gateway is not ready and sends no notices, although the open streams still fire duties.
- **Test:** `TestReplicaWhoseCertificateExpiresIsUnreachable`.
