# `--trust-store` let validators attest twice

- **Found by** model testers.
- **Symptom:** After a restore, after the documented move of validators off a stopped node, and after a reboot that forgot a removal on a full disk.
- **Cause:** The flag accepted a store without a marker, and the missing marker is the only evidence of all three.
- **Fix:** The flag has no effect. The epoch lock is the guard that is as strong as the fence.
- **Rejected:** Trusting a missing marker only under a new boot ID. A restored host and a host that was down have one too.
- **Cost:** With the flag, a reboot across an epoch boundary or in an epoch without a lock now loses the attestations of that epoch, as it does without it.
- **Test:** `TestHistoryLossPersistsUntilAGlobalFenceIsDurable` in `internal/store`, and `TestLostHistoryFencesTheEpochAcrossASecondRestart` in `scheduler`; the checker no longer exempts repeats under the flag.
