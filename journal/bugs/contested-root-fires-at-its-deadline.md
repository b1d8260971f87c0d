# A stored orphan fires while the first upstream is awaited (open)

- **Found by** a model tester.
- **Symptom:** After a restart across a reorg, 14 orphaned duties fired at 2 s slots, although the second upstream had named the new root. At 6 s slots none did.
- **Cause:** The awaited first upstream keeps the stored root in use, and a contested root fires at the end of its window. The node sees the same if the second upstream is on a fork.
- **Fix:** None.
- **Tried:** Suspending a contested root without a supporter passes that script. It then loses duties beside a healthy first upstream and a forked second, in `second_is_on_a_fork_after_an_outage` and two other tests. Restricting it to roots that this process has never confirmed was not tried.
- **Cost:** None.
- **Test:** `contested-root-fires-at-its-deadline` in `internal/core/testdata/known_bugs/vote.txt` is expected to fail.
