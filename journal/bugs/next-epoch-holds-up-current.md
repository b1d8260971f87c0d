# After rejections, a request for the next epoch held up the current one

- **Found by** a model developer, from a fleet test that failed at random.
- **Symptom:** Beside a lossy upstream, the last of 2,000 processes resolved a reorg after 3.95 to 5.45 s in six runs.
- **Cause:** Rejections reduce the concurrency limit to one, and a slow request for the next epoch could take it for 3 s.
- **Fix:** Under a reduced limit, a duty request that is due later does not count. Eight runs then took 3.6 to 4.45 s.
- **Tried:** Also ignoring attempts older than two hedge delays gained nothing, and cost two requests per start.
- **Cost:** None measured: 7.7 requests per process either way.
- **Test:** `request_for_the_next_epoch_does_not_hold_up_the_current_one` in `internal/core/testdata/requests.txt`.
