# A gateway counted a wiped replica's vote after its clock was corrected

- **Found by** a tester (a model), on real processes.
- **Symptom:** A replica was wiped on a clock 6.4 s slow, beside a forked third one, and voted again. Its clock was corrected, and the gateway
  restarted in that slot. 3 of 14 validators attested twice.
- **Cause:** The gateway compared the replicas' present clocks. The correction moved the node's fence, which blocked only later firings.
- **Fix:** The status has `store.revoked_until` once a correction moves the fence of a history loss into a later epoch, and a gateway counts no
  earlier attestation of that replica. A restarted node delivers none of them again as `fired`. [The journal](../gateway-clocks.md#a-clock-that-is-corrected-after-the-vote)
  has the options.
- **Cost:** One more status field, which replicas of 0.4.0 lack. A virtual machine's pause that moves such a fence also revokes the replica's
  votes of that slot, which loses them if another replica has a fault.
- **Test:** `TestRestartedGatewayFiresNoSecondAttestationAfterAClockCorrection`, `TestOnlyARevocationOfItsEpochKeepsAnAttestationFromCounting`,
  `internal/actor/revocation_internal_test.go`, and `TestVotesOfAWipedReplicaWithACorrectedClock` in the model.
