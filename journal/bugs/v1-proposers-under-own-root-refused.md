# v1 proposers that named the root on which they depend were discarded

- **Found by** a model tester, with real processes.
- **Symptom:** After a start, the epoch's proposals were lost.
- **Cause:** R(e-1) was tested as a claim on R(e), which means that epoch e-1 is empty. The headers refuted that.
- **Fix:** It is tested as a claim on R(e-1). The rows depend on that root under either reading.
- **Cost:** None found.
- **Test:** `v1_proposers_that_name_the_root_on_which_they_depend_are_used`.
