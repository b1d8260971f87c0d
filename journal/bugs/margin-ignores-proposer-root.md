# Both margins ignored a split on the proposals' root

- **Found by** a model tester.
- **Symptom:** Before Fulu, a split of two against two on an epoch's last block cost 20 of 20 proposals, at a margin of 1.
- **Cause:** Only the root of the attestations was compared, which is an epoch older.
- **Fix:** Both margins compare both roots.
- **Cost:** One more series per node.
- **Test:** `TestMarginCountsNoOperatorOnAnotherProposerRoot` in `internal/inspect`, and a case in `deploy/prometheus/alerts_test.yaml`.
