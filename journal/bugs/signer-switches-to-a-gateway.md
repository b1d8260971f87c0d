# A signer performed a duty at a node, and again at a gateway

- **Found by** reading.
- **Symptom:** A signer that moved between a node and a gateway inside an epoch got its duties again under other IDs.
- **Cause:** Each took the other's cursor for one that its slot lacks, and repeated the slot. `host.StartLog` compared IDs, and knew nothing
  of an epoch's attestations.
- **Fix:** An ID shows its source: a node's has a time in nanoseconds, and a gateway's slot event now one in milliseconds. The other's
  cursor gets 503 until its epoch has ended. `StartLog` compares validators, and stores each epoch's dependent roots. A signer without a
  cursor that compares only IDs [remains exposed](../stateless-gateway.md#a-signer-switches-between-a-node-and-a-gateway).
- **Cost:** Such a signer loses up to an epoch, as the manual's steps do. A host that restarts in an epoch whose dependent root changes, earlier or later,
  loses that epoch's remaining attestations.
- **Test:** `TestCursorOfTheOtherKindOfProcessIsRefusedInItsEpoch`, `TestSignerOfANodeGetsNoSecondIDAtAGateway`,
  `TestStartLogStartsNoDutyAgainUnderAnotherID`.
