# An operator of 0.3.0 counted for a cluster without a signer

- **Found by** a model tester.
- **Symptom:** In a rolling upgrade, `quorum` said `healthy`, and `maintenance` allowed a stop that cost the quorum. With two `--cluster` flags, that operator's list was unreadable.
- **Cause:** Its status has no subscriber filters, and a missing filter means all clusters.
- **Fix:** Such an operator is `unknown`, with an error that names the release.
- **Cost:** No margin counts it until its upgrade.
- **Test:** `TestOperatorOfAReleaseWithoutSubscriberFiltersIsUnknown` in `internal/inspect`.
