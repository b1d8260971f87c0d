# A head event of an earlier slot did not hold back a commit in flight

- **Found by** seed 7400257, traced by a model.
- **Symptom:** An orphan's aggregation fired, unverified, 0.7 ms after the head event of a reorg, and 17 ms before its `chain_reorg`.
- **Cause:** The new head's slot had ended before a probe last moved the view's head, so the event could be a buffered one. It ended the lease, but named no rival. A duty that was not reserved yet then waited up to 1 s for the vote, but only a contest or a suspension held back one that was being committed.
- **Fix:** A record also waits if its root has lost its last lease during the commit.
- **Not built:** Making that root a rival. An old fork that a proxy flushes just before an outage would then stop the duties for the whole outage.
- **Cost:** Such a record, and those behind it, wait as long as they would have if the evidence had preceded the commit. If the `chain_reorg` is lost and the probe takes over 1 s, the orphan still fires: that is the input of old events from a proxy's buffer.
- **Test:** `head_event_of_an_earlier_slot_delays_a_commit_in_flight` in `internal/core/testdata/unseen_changes.txt`.
