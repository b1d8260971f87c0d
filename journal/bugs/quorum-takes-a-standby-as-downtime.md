# `dutyd quorum` listed a standby's duties as certainly lost

- **Found by** a model's review of the code.
- **Symptom:** A primary that returns with its marker records its standby's slots as `downtime`. The report counted it as certainly not having fired.
- **Cause:** That reason describes one process, and the report took it for the operator.
- **Fix:** The operator's part in such a duty is unknown.
- **Cost:** A duty that two downtimes have cost is listed as `unknown` instead of lost, as it is while those operators are down.
- **Test:** `TestDutiesWithoutQuorum` in `internal/inspect`.
