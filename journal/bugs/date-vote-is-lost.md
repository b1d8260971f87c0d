# A reload, a step, a reboot or a kill dropped the vote on a `Date` lead

- **Found by** a model reviewer, as an untested lead. A model confirmed it in the restart model, which also showed the step and the kill.
- **Symptom:** A restored node with a clock that is 4 s slow proposed twice, on real processes, if its upstreams were replaced while one `Date` was ahead and the other upstream hung. In the actor's tests, it attested twice after a reboot in that wait, and after a kill before the postponed fence was durable.
- **Cause:** The reload or a large step discarded the `Date`, which ended the wait without a lead. The waiting process could lock the epoch, which exempts it from the next boot's fence, and that boot cannot postpone the earlier one. The clock record's bit was cleared when the vote ended, not when its result was stored.
- **Fix:** A reload or a large step in the vote gives the greatest lead, as a restart does. No lock is created or confirmed while a fence waits. The bit stays until the postponement is durable.
- **Also fixed:** The bit moved every fence of the boot, also ended ones (`restart-in-a-date-vote-moves-fences`). The record now has the request time of the oldest waiting fence.
- **Gap,** found by a model tester: the bit was set only once the clock had been used, but the same vote can defer that. It is now set in any vote (`TestRestartDuringTheVoteOnAnUnconfirmedClockPostponesTheFences`). Before the fences are loaded, it stands for all of the boot.
- **Model:** One validator, a clock up to two slots slow, and up to three fences: 6.5 million states without a repeat. Each of the four old rules has a counterexample, and so has naming the newest waiting fence.
- **Wrong guess:** That random plans would show it. None of 200 with a kill or a reboot in the wait failed before the fix: the reboot also needs a reorg of a locked epoch, and the plans have no reload of the upstreams.
- **Cost:** Only while a `Date` is over 1 s ahead: such a reload, step or kill postpones the waiting fence by two slots plus 3 s, and the lock is up to 3 s later. After a quick restart on a provisional clock, the lock can be 1 s later. The clock record has one more field.
- **Limit:** The next boot has its own vote. If no `Date` reaches it and its clock is still slow, it repeats, as any such start does.
- **Test:** `reload_or_step_during_the_vote_on_a_lead_postpones_the_fence` in `internal/core/testdata/clock.txt`; in `internal/actor`, `TestRebootDuringTheVoteOnALeadFindsNoLock`, `TestRestartBeforeThePostponementIsDurableMovesTheFence` and `TestRestartDuringTheVoteOfAnAdditionReactivatesNoOtherFence`.
