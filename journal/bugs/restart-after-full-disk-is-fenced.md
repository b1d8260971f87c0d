# A restart at once after a full disk was fenced as a standby's return

- **Found by** a model tester.
- **Symptom:** The restart lost a proposal, although the node had been running.
- **Cause:** A process refreshed the marker only after its first commit.
- **Fix:** A process whose start needs no fence refreshes the marker from its first step.
- **Test:** `TestQuickRestartCostsNoDuty` in `internal/actor`.
