# An orphan fired while the first upstream had not answered a dissent

- **Found by** a model tester, with real processes.
- **Symptom:** The first of two upstreams hung during a reorg without an event. Orphaned duties fired at their deadline, or 1 s after the second had named the new root.
- **Cause:** A pending conflict ended at the deadline. It also ended with the dissenting view's lease, which a probe of the other boundary ends.
- **Fix:** A root has an evidence conflict while a view contradicts it and only default votes keep it (`hasUnansweredDissent`). It is stored as orphaned meanwhile. A move from a final root counts without a lease, until a later block has outvoted it.
- **Cost:** Beside a forked second upstream, a duty is lost if its deadline precedes the first's answer. The checker's class for that is `unanswered_dissent`. See [the measurements](../dissent-and-support.md).
- **Follow-up:** That class also covered each block of an upstream that was catching up, and a sole upstream. With one of three catching up and 2 s slots, 1,116 of 4,560 firings were required instead of 3,580. It now covers neither. The 2 failures in 540 new seeds of 150 slots also occur without that change.
- **Tests:** `contradicted_root_does_not_fire_at_its_deadline` and the three scripts after it, in `internal/core/testdata/contradictions.txt`. The first replaces a script that required the firing for the same input. `second_is_on_a_fork_after_an_outage` now permits a loss in the one slot that ends between the two upstreams' answers, and still no wrong firing.
