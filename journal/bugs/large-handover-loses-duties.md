# A large handover, or a slow link, left the validators with neither node

- **Found by** a model tester, on real processes.
- **Symptom:** The receipt of 40,000 validators took 17 s at 5 Mbit/s, and that of 1,100,000 exceeded 256 MiB. With 2 s slots, that of 500,000 expired during its transfer. The old node had stopped in each case.
- **Cause:** Nothing of the receipt's size was tried before the release.
- **Fix:** [A timed draft](../handover.md#preparing-before-the-release) precedes the release, and the command refuses what would be late.
- **Cost:** Such a move takes several commands. Each move transfers its validators once more.
- **Test:** `TestMoveWhoseReceiptWouldBeLateOrRefusedChangesNothing` in `internal/handover`.
