# Beside a failed replica, each resuming stream rebuilt its slot

- **Found by** a model tester, on real processes.
- **Symptom:** With one replica down, streams that resumed in one slot cost the other two ten times their usual processor time.
- **Cause:** Only three histories prove a slot's order. Each new cursor inside a slot of unknown order discarded the cached slot, to ask again,
  although the same two replicas would answer.
- **Fix:** A rebuild records whether every responsive replica has answered or timed out. A cursor asks again only if one had not. A replica's return
  still discards every slot, and its slot event the last eight. An undecided slot is still asked again.
- **Cost:** After the third replica's timeout of 40 ms, later cursors repeat that slot's events without another attempt, for as long as it is cached.
- **Test:** `TestResumingStreamsShareOneRebuildBesideAFailedReplica`, and the benchmark `gateway-resume-120k`: 10,000 streams cost a
  replica 30 ms, against 20 with three replicas. At a fiftieth of that size, the old code took 200 ms against 20.
