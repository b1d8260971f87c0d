# The gate published duties that had not fired, and two messages for one duty

- **Found by** a model's review of the manual and the code.
- **Symptom:** Sync committee messages were not gated, an unlisted validator could aggregate in a listed one's slot, and a client that asked twice could publish two blocks or attestations. A second member `Attester_Index` passed the gate, although a Go server reads it.
- **Cause:** Only attestations were checked at publication, only against the firings, and with case-sensitive keys.
- **Fix:** One table describes the six kinds of signed duty. Each needs its own validator's firing, a block or an attestation also the first signature of its duty, and every spelling of a key counts. The signatures are in memory, and without the gate nothing applies: see [the decision](../beacon-api-classes.md#what-the-gate-cannot-do).
- **Cost:** A sync committee message waits for its offset. About 30 bytes for each attestation of three epochs.
- **Test:** `TestGatePublishesOnlyTheMessagesOfFiredDuties`, `TestGatePublishesOneSignatureForASlashableDuty` and `TestGateRefusesASecondSpellingOfAMember` in `internal/beaconapi`.
