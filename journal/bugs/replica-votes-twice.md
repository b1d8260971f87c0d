# A restarted gateway fired an attestation again

- **Found by** reading, and the model of a gateway.
- **Symptom:** A replica attested with a second, was wiped, and attested again under another root with the third. A later gateway process
  fired that.
- **Cause:** The wiped replica's slow clock fenced the previous epoch. The gateway measured that clock, but used it only for the state
  `wrong_clock`.
- **Fix:** Two votes for an attestation fire it only if their replicas' clock intervals overlap. A stream of a new replica ID waits for that
  store's status. [The journal](../gateway-clocks.md) has the options.
- **Cost:** A replica whose clock is over 1.1 s from its partner's is no second vote for attestations, so those are lost if the third has a
  fault too.
- **Test:** `TestRestartedGatewayFiresNoSecondAttestationThoughAReplicaVotesTwice`, whose input now has the wrong clock that its description
  had; `TestVotesOfAWipedReplicaWithAWrongClock` in the model.
