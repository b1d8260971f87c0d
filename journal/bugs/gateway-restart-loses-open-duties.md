# A restarted gateway lost duties whose window was open

- **Found by** a model tester, on real processes.
- **Symptom:** With two replicas 1 s ahead of the gateway, a restart in a window's last second lost the duties.
- **Cause:** The replicas sent them as `expired`, which also marks a record that a restart has invalidated, and so was no vote.
- **Fix:** To a subscriber with `cluster_keys`, a node sends a valid firing of its head slot with reason `deadline` and its definitions. Only that counts as a vote. A right clock leaves the head slot after its true end, so no older slot is needed.
- **Cost:** None. A replica of 0.4.0 behaves as before.
- **Test:** `TestOnlyAValidFiringOfTheHeadSlotExpiresWithACauseAndDefinitions` and `TestVotes`.
