# v1 proposers that named the root on which they depend were discarded

- **Found by** a model tester, with real processes.
- **Symptom:** After a start, the epoch's proposals were lost.
- **Cause:** R(e-1) was tested as a claim on R(e), which means that epoch e-1 is empty. The headers refuted that.
- **Fix:** It is tested as a claim on R(e-1) if a header or another duty response shows that it is that root.
- **Failed attempt:** Always testing it so. An event with exchanged roots then keyed the set by R(e), in 2 of 400 seeds (plan `exchanged_event_root_does_not_key_v1_proposers`).
- **Cost:** A response that precedes that evidence is still discarded once.
- **Test:** `v1_proposers_that_name_the_root_on_which_they_depend_are_used`.
