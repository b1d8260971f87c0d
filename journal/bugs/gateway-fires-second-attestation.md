# A gateway fired a second attestation if a replica voted twice

- **Found by** the model of a gateway. It was a documented limit.
- **Symptom:** A wiped replica with a wrong clock attests again, beside two replicas on different branches.
- **Cause:** The count relied on each replica firing once per epoch.
- **Fix:** A process remembers its epoch's attestations, and does not fire them again under another root. They are `missed`.
- **Cost:** 8 bytes per validator. After a reorg, each vote is compared with the epoch's earlier ones. A replay has both as `expired`.
- **Test:** `TestProcessFiresOneAttestationPerEpochThoughAReplicaVotesTwice`.
- **Open:** A later process [cannot know](../stateless-gateway.md) the first attestation.
