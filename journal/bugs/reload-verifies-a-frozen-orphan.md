# A reload or restart verified the orphan of a long-frozen fallback

- **Found by** a model tester.
- **Symptom:** The healthy first upstream was down. After a reload, 70 orphaned duties fired.
- **Cause:** The suspension rested on the absent view, which the reload discarded with the suspended root.
- **Fix:** The root of a view that is 8 slots behind another branch is [a stalled branch](restart-revives-a-frozen-upstream.md) too. Such a view elects no root by itself, also where none is in use.
- **Cost:** Nothing fires until that upstream has a block, or another answers.
- **Test:** `restart_or_reload_does_not_verify_the_orphan_of_a_long_frozen_fallback` in `internal/core/testdata/undecidable.txt`.
