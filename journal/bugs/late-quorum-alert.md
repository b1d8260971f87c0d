# `DutydQuorumLost` can take over two slots

- **Found by** a model tester.
- **Symptom:** It took up to 28 s after a change of two operators' lists, and 25 to 28 s after two kills with 10,000 clusters, on four cores.
- **Cause:** The comparison of counts has a range of 15 s. With 10,000 clusters the rules record 200,000 series, and took 9 s. [Later fixes](prometheus-restart-hides-lost-quorum.md) made that 12 s.
- **Fix:** None. The range must exceed two scrape intervals, or every exit of a validator raises the alert.
- **Cost:** None.
- **Test:** `TestQuorumAlertFollowsAListChangeWithinTwoSlots` in `test/deploy` is expected to fail.
- **Closed** by [the exporter and readiness per type](../quorum-exporter.md).
