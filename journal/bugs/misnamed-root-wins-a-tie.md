# A misnamed root won a tie

- **Found by** seeds 331 and 9000019, traced by a model.
- **Symptom:** The first of two upstreams named each dependent root one epoch early, and a slot was empty. Queries were answered, and a proposal fired, under a root that was not the epoch's.
- **Cause:** [A misnamed root](misnamed-roots-replace-announced-ones.md) is recognized by the responses for both boundaries. Their leases can end at different times, and then only one was probed, until its root had persisted for a lease.
- **Fix:** A response that can be misnamed adds the other boundary to the probe.
- **Cost:** One more one-index request per silent reorg.
- **Open:** At a start without an event (seed 9000743), and after an empty epoch (9000019, slot 367), the view has no two different roots to compare. At a start, the responses are those of a fork. Extending the comparison to an empty epoch was rejected on paper: an old response for the later boundary would hide a real reorg of the earlier one.
- **Second fix:** A view has no vote if another holds its later root as final for the earlier boundary (`upstream_whose_roots_another_shows_as_incorrect_has_no_vote`). At a start, the wrong root is now used only until another upstream answers. Waiting for that would let a hung second upstream cost the first duties of every new store.
- **Its regression:** A model tester showed that one upstream's wrong event removed a healthy majority's votes. The others must now serve that root in a duty response, and be no fewer (`event_with_a_wrong_previous_root_removes_no_other_upstreams_vote`).
- **Test:** `TestPlans/first_of_two_misnames_its_roots_*`. `misnamed-root-without-a-reference` is expected to fail.

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
