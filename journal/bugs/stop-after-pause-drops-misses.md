# A stop right after a pause across an epoch's start dropped its misses

- **Found by** a model tester.
- **Symptom:** Eight lost proposals had no record and no log line, on 16 of 16 nodes.
- **Cause:** The first step after the pause saved the state without the ended epoch's sets, before the cursor had reported its slots. The next start took those slots as idle.
- **Fix:** An ended epoch's sets stay saved until a commit has passed its slots. A start without them counts those slots as a gap.
- **Cost:** The previous epoch's sets stay on disk until the next change of the state, usually the prefetch. The misses have the reason `downtime`.
- **Test:** `TestStopAfterAPauseAcrossAnEpochStartKeepsItsMisses` in `internal/actor`.
