# A reorg back to a branch that was just left lost duties without its head event (partly open)

- **Found by** two model testers. All four operators lost a slot's 56 duties beside three healthy upstreams.
- **Symptom:** Nothing fired until the next head event, or until one lease after the first reorg.
- **Cause:** A `chain_reorg` names no roots, and for one lease no probe restored a root that the stream had left.
- **Fix:** A header that shows the second reorg's head restores the root, if an event has named that head's parent.
- **Failed attempt:** For an unknown parent, five agreeing duty responses restored it. A model tester let the duty routes lag behind two reorgs, and the orphan's proposal fired. That was undone.
- **Open:** With an unknown parent, or without the header route, the loss stays. Lagging duty routes give the same input.
- **Cost:** Not measured separately.
- **Test:** `reorg_without_a_head_event_returns_to_a_child_of_a_known_block` and `duty_routes_that_lag_behind_two_reorgs_do_not_restore_the_first_root` in `internal/core/testdata/degraded_voters.txt`. A `chain_reorg` whose depth only overstates its reach was suspected too, and loses no duty. `TestKnownBugsOfTheVote` has the open part.
