# A timer decided which duties a replay had

- **Found by** a model tester, on real processes.
- **Symptom:** After one replica was replaced, 6 slots that the other two held replayed as `no_record`. With a replica 30 ms away, or just after a pause, fired duties replayed as `unconfirmed`. A replay also waited 40 ms per slot for a starting replica.
- **Cause:** The second answer started a timer of 40 ms, even if it had no records or disagreed with the first. After a pause, the third stream's unread events made its replica `wrong_slot`, and it was not awaited. The result was then cached.
- **Fix:** `replicas.Rebuild` waits until the histories decide the slot, or each responsive replica has answered. The gateway and the simulator share it. A new subscriber gets no cached undecided slot. See [the decision](../past-slots.md).
- **Cost:** An undecided slot can wait 3 s for a replica that has just stalled, and a live duty half of its window.
- **Test:** `TestRebuildWaitsForADistantReplicaUntilTheSlotIsDecided`, `TestTimedOutRebuildIsRepeatedForTheNextSubscriber`, `TestReplayRequestsSeveralSlotsAtOnce`, and the plan `replay-beside-a-starting-replica`.
