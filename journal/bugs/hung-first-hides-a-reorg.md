# A hung first beacon node and a reorg left the client without data to sign

- **Found by** [a random history](../beacon-api-histories.md). It probably explains the missing heads that a model tester's histories had.
- **Symptom:** The first of two beacon nodes hung, and a reorg of one block followed. For 21 s the healthy second was never asked for a block or attestation data.
- **Cause:** The first still won the tie on the head, so the second was off the winning branch, and those got no reads.
- **Fix:** A node with the winning dependent root and a current head is the last fallback for data to sign, unless two nodes on the winning branch answer. Also, an answer now waits for a node that was better when it
  was asked: a `chain_reorg` had lowered that node for an instant, and released an optimistic answer.
- **Cost:** If the first fails or takes a quarter of a slot, a second on a shallow fork supplies the data, as it would to the client directly. The head events of those 21 s are still missing.
- **Test:** `TestSecondUpstreamSuppliesDataAfterAReorgThatAHungFirstHasMissed` in `internal/beaconapi`.
