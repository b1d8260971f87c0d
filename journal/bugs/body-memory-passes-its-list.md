# A request panicked when both limits of large bodies were reached

- **Found by** a model tester, by reading.
- **Symptom:** The request's connection was closed with a nil dereference in the log.
- **Cause:** The search skipped other flows' bodies while its own flow was at its limit, and did not return to them for the total limit.
- **Fix:** It starts again after each abort.
- **Cost:** None.
- **Test:** `TestBodyAtBothLimitsAbortsItsOwnFlowsAndThenAnothers` in `internal/httpapi`.
