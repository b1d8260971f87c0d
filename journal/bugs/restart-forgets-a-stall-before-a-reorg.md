# A restart forgot a stall on the root in use, and a frozen upstream's orphan won

- **Found by** a model tester. It was a gap in [an earlier fix](restart-revives-a-frozen-upstream.md).
- **Symptom:** The first of two upstreams had missed three blocks, and a reorg fell into a restart. Each operator fired 36 to 41 wrong duties.
- **Cause:** A stall was stored only once another root opposed it.
- **Fix:** A stall that a probe has confirmed is stored on any final root. After a restart or a reload, a view whose first head is no later than the stalled one is stalled until it moves.
- **Regression:** At first the stall reached up to the newest block. A model tester restarted the healthy first upstream one block behind, it inherited the second's stall, and a fork fired. The stall still names no upstream, so one that returns at or before the stalled head inherits it. One that imports a block during the downtime loses it.
- **Rejected:** Adding it to the running process's stalled branches. A healthy third upstream would count as stalled whenever it imports a block a moment after the second.
- **Cost:** Two writes of the manifest per stall.
- **Changed test:** `head_with_the_highest_slot_number_changes_nothing` now also accepts the true head of slot 341 as stored, which those writes carry.
- **Test:** `lag_on_the_root_in_use_survives_a_reorg_during_a_restart_or_reload` and the next in `internal/core/testdata/degraded_voters.txt`.
