# `dutyd quorum` counted an operator that had stopped 30 s earlier

- **Found by** a model tester.
- **Symptom:** Two of four operators were killed after their status was read. The command waited 30 s, printed `healthy` and exited with 0.
- **Cause:** The subscription reconnected until the transfer's timeout, and the margin used the first status.
- **Fix:** The status is read again when no event comes within `--timeout`, and after all transfers.
- **Cost:** One more status request per operator.
- **Test:** `TestOperatorThatStopsDuringTheReportIsDown` in `internal/inspect`.
