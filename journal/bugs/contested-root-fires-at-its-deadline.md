# A stored orphan fired while the first upstream was awaited

- **Found by** a model tester.
- **Symptom:** After a restart across a reorg, 14 orphaned duties fired at 2 s slots, although the second upstream had named the new root. At 6 s slots none did.
- **Cause:** The awaited first upstream keeps the stored root in use, and a contested root fires at the end of its window.
- **Fix:** A contested root is suspended if it comes from the store, and has had no supporter since the start, unless only upstreams with [a lasting optimistic flag](stored-orphan-fires-under-a-brief-flag.md) contradict it. The tester's script passes at 2 s and 4 s slots, also with a hung first upstream.
- **Failed attempt:** Suspending every contested root without a supporter lost duties beside a healthy first upstream and a forked second, in `second_is_on_a_fork_after_an_outage` and two other tests. So a root that this process has confirmed [still fires](limits-of-the-vote.md) at its deadline.
- **Cost:** After a restart beside a forked second upstream, the duties whose deadline precedes the first one's answer are lost (`forked-second-costs-duties-after-restart`). The input is the same as for the orphan.
- **Test:** `stored_root_that_an_upstream_contradicts_does_not_fire_at_its_deadline` in `internal/core/testdata/vote.txt`.
