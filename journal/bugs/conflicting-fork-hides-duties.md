# Duties of a fork that the vote's winners had missed read not_assigned, or fired late

- **Found by** a model tester, on the real programs. The late firings were a known issue.
- **Symptom:** Three of six upstreams lacked Gloas and stopped there. Payload attestations read `not_assigned` and had no `missed` event. If the first of two missed a fork to shorter slots, duties fired after their slot for 7 slots.
- **Cause:** The winner of a tie counted as certain, although its side had no block since the fork.
- **Fix:** Until that side has such a block, the fork's duties are `unresolved` and missed. If the fork changes the slot duration, the slot cursor stops.
- **Cost:** Beside an upstream with a wrong Gloas epoch, payload attestations are `unresolved` until the first block of that epoch. Beside one with a wrong slot duration, the duties of empty slots at that epoch's start are lost, and their slot events are late.
- **Test:** The scripts `duties_of_a_fork_are_unresolved_and_missed_while_the_upstreams_without_it_have_no_block` and `block_without_the_fork_ends_the_conflict_unless_no_rule_breaks_the_tie`, and `TestNothingFiresLateWhenTheFirstOfTwoUpstreamsMissesShorterSlots`.
