# A backward step during a sync fired a duty before its `due_at`

- **Found by** a model tester.
- **Symptom:** `fired_at` preceded `due_at` by 315 ms. Whether it caused [the soaks' three early commits](../soak.md#release-020) is unknown.
- **Cause:** A record that was due when it was reserved was not compared with the clock again.
- **Fix:** It waits until it is due on the stepped clock.
- **Cost:** Up to the size of the step in delay.
- **Test:** `TestBackwardStepDuringTheSyncFiresNothingEarly` in `internal/actor`.
