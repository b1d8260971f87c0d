# Open: a head event of an earlier slot does not void a commit in flight

- **Found by** seed 7400257, traced by a model.
- **Symptom:** An orphan's aggregation fired, unverified, 0.7 ms after the head event of a reorg, and 17 ms before its `chain_reorg`.
- **Cause:** Read from the trace and the code: the new head's slot had ended before a probe last moved the view's head, so the event can be a buffered one. It ends the lease, but names no rival, and only a suspension stops a batch that is being committed.
- **Not built:** Making that root a rival. It would suspend the duties for a probe at each old fork that a proxy flushes. No fix was tried, for lack of time.
- **Cost:** None; nothing has changed.
- **Test:** `TestHeadEventOfAnEarlierSlotVoidsACommitInFlight` is expected to fail.
