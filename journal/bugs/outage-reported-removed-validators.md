# In an outage, a gateway reported removed validators as missed

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** Two replicas had removed validators, the upstreams were down, and one of the two was 180 ms slow. The gateway sent 32 duties of those
  validators in 12 slots as `missed`, with five proposals.
- **Cause:** Since [the fix of an omitted miss](gateway-omits-a-miss.md), an unverified replica that has not ended the slot outvoted no duty.
- **Fix:** It outvotes a replica whose list no other has, if a replica with its own list and the voter's epoch notice has ended the slot without the duty.
- **Cost:** An unverified notice has no root. So if the voter has another list, and all three are unverified, a fork can again hide a miss beside a slow
  replica, as in 0.4.0. That follows from the code, and was not run. Replicas of 0.4.0 send no digest of their list, and keep the false misses.
- **Test:** `TestUnannouncedReplicaOutvotesOnlyAListThatNoOtherHas`. The simulated replicas send no digest, so no seed covers it.
