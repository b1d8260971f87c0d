# An upstream lost its vote 50 ms early

- **Found by** seed 9300483, traced by a model.
- **Symptom:** A fork won against upstreams that answered after 2.95 to 3 s.
- **Cause:** The timeout began when the lease ended, but the probe waits 50 ms for further events.
- **Fix:** It begins when the probe is sent. The seed still fails, because its answer takes 3.001 s.
- **Cost:** A vote beside a hung upstream takes 50 ms longer.
- **Test:** `probe_that_takes_just_under_the_timeout_keeps_its_vote` in `internal/core/testdata/degraded_voters.txt`.
