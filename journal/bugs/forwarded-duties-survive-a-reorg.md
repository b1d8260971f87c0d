# A reorg did not abort a forwarded duty response

- **Found by** a model tester.
- **Symptom:** A slow client completed 40,001 rows of an orphaned root 3 s after the reorg.
- **Cause:** Only responses from memory were checked while they were written.
- **Fix:** A forwarded reply can carry a check, which runs before its headers and before each 32 KiB.
- **Cost:** One read of the view for each 32 KiB.
- **Test:** `TestReorgAbortsAForwardedDutyResponse` in `internal/beaconapi`.
