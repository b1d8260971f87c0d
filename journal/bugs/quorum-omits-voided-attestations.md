# `dutyd quorum` omitted the attestations that a reorg had voided

- **Found by** a model tester.
- **Symptom:** After a reorg within `--commit-lead`, no operator attested for 27 of 256 validators, and the report listed none.
- **Cause:** It skipped each record of reason `reorg` as a duty that no longer exists. An attestation exists on every branch, and its saved record bars the new one.
- **Fix:** Such a record counts as a miss.
- **Cost:** None.
- **Test:** `TestAttestationThatAReorgHasAbortedIsListed` in `internal/inspect`.
