# Orphaned duties fired before the vote had ended

- **Found by** a model tester.
- **Symptom:** The first of two upstreams hung, the second announced a reorg, and the orphaned attestations fired with 7.5 s of their window left. At a boundary, a forked first upstream's proposal fired while the third upstream was still answering. With syncs of 120 ms, a wait that ended 100 ms before the deadline lost the slot.
- **Cause:** A due duty waited 1 s, but a view that does not answer keeps its vote for 3 s. The margin ignored the commit's duration.
- **Fix:** A root is *contested* while a view contradicts it and the awaited views can still replace it. Its duties wait until that ends, or until 100 ms and the last commit's duration before the deadline. They fire then, because the root still wins. A record that is being synced waits too. Without a contradiction the wait stays at 1 s.
- **Failed attempts:** Waiting until a dispute ends was rejected on paper: it ends with the winners' next block, which is the proposal that waits. Letting a view that is 8 slots behind contest the root made its duties fire after 3 s.
- **Cost:** A fork beside a slow, hung or optimistic first upstream delays duties by the vote: 3 s, or up to five of that upstream's answers. The checker's limit of 1.1 s grew by that time, only while an upstream has shown another root.
- **Test:** `due_duty_waits_for_a_hung_first_upstream_after_the_second_announces_a_reorg`, `pending_view_does_not_decide_a_new_boundary_for_a_forked_first_upstream` in `internal/core/testdata/contradictions.txt`.
