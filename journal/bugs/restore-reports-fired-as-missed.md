# A restore logged and counted delivered proposals as missed

- **Found by** a model tester.
- **Symptom:** Ten delivered proposals were logged as `proposal missed`.
- **Cause:** A `history_unknown` duty counted as missed, although an earlier process may have fired it.
- **Fix:** The log and the metrics call it `unconfirmed` if its slot began before the process started. The event itself keeps its status and reason.
- **Tried:** Changing only the records of the downtime left the slot in which the node restarted.
- **Cost:** The proposal alert still fires, because a restore cannot be told from a reboot that did lose the proposal.
- **Test:** `TestFencedProposalFromBeforeTheStartIsUnconfirmed` in `internal/telemetry`.
