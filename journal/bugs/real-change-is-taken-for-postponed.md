# Empty slots after a real change to shorter slots stopped all duties

- **Found by** a model that tested the fixes of the chain parameters on real processes. No release had it.
- **Symptom:** Nothing fired until the next canonical block in two cases: one of three upstreams had missed the change and imported a block of its own, or dutyd restarted beside a head that was four slots old.
- **Cause:** Any head that fitted only the former duration was evidence of a postponed change. That included a minority's head, and an old head, whose first report counted as its arrival.
- **Fix:** Against a majority of the configured upstreams, only their own heads count. A head that is early without the change proves it, and the manifest keeps that (`proven_change_epoch`).
- **Cost:** If a majority announces a postponed change and imports no more blocks, duties fire early until it loses its vote. The blocks of an outdated second of two upstreams still stop the slots while the first has none since the change.
- **Test:** The scripts `blocks_of_a_minority_without_a_change_do_not_stop_the_slots` and `old_head_does_not_contradict_a_proven_change_at_a_restart`.
