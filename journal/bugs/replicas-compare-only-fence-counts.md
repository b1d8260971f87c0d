# A gateway took different fences for a shared one

- **Found by** a model tester, on real processes.
- **Symptom:** Two replicas had each got another cluster late. All three were `voting`, `dutyd maintenance` called the third's stop safe,
  and the signer got 0 of 34 attestations.
- **Cause:** The gateway compared the numbers of fenced validators.
- **Fix:** A node's status has a digest of that set. A replica with a fence is `voting` only if another has the same one.
- **Cost:** A replica whose fence is a strict subset of another's is `not_ready` too, for up to an epoch. The gateway stays ready.
- **Test:** `TestEquallyManyFencedValidatorsAreNoSharedFence`, `TestCachedCoverageFollowsTheListTheEpochAndEachFence`.
