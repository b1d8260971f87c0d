# A restart fired the duties of a suspended root

- **Found by** a model tester.
- **Symptom:** The only upstream sent a `chain_reorg` and went down. The root's proposals were `missed`, until a restart made all of them fire.
- **Cause:** The evidence against a root is held only in the views, and its sets were stored as in use. A reload of the upstreams dropped the views too.
- **Fix:** A suspended root's sets are stored as orphaned, and a reload drops the root. The sets stay, and are used without a refetch if the next vote elects it.
- **Cost:** One write of the state at each end of a suspension. If no upstream answers after the restart, a suspension that would have been refuted lasts for the outage. A kill before that write still revives the root.
- **Test:** `evidence_conflict_survives_a_restart_and_a_reload` in `internal/core/testdata/contradictions.txt`.
