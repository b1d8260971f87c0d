# A gateway accepted a replica's slot event as a cursor

- **Found by** a model tester, with the signer's node on a fork.
- **Symptom:** A signer moved from that replica to the gateway before a slot's first duty, and got 200 instead of 503. 7 of 19 validators
  attested twice in the epoch. A signer of a few clusters has such a cursor most of the time.
- **Cause:** [The refusal](signer-switches-to-a-gateway.md) exempted all slot events, because a gateway of 0.4.0 has similar IDs.
- **Fix:** The gateway refuses the process generation of each replica's last slot event, also after that replica's stream has ended.
- **Cost:** As for the other cursors. A process that the gateway has never read is still not recognised.
- **Test:** `TestGatewayRefusesAReplicasSlotEventAsACursor`.
