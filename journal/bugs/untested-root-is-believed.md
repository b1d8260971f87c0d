# A root of the wrong epoch was believed without headers

- **Found by** seeds 61000824, 61000937 and 62000049.
- **Symptom:** An upstream named the previous epoch's root and refused headers by root. A node without a stored root fired wrong duties until the first event.
- **Cause:** Nothing tested such a root. A restart also took a blocked stored root as tested.
- **Fix:** The root waits for `GET /eth/v1/beacon/blocks/{slot}/root` of the last slots before its boundary. After a first 404, a request for the head's slot tells an empty slot from a refused route. Only a set that was in use marks its root as tested at a start.
- **Follow-up:** An event with exchanged roots replaced the refuted root, so the plan of seed 62000016 was wrong in 22 of 90 runs instead of 12. After a refutation, each later root of that boundary is now requested by slot: 0 of 90 (plan `exchanged_event_does_not_replace_a_refuted_root`). Such an upstream can stay `unresolved` after its repair, as before.
- **Follow-up:** A stored orphaned set then no longer showed the boundary of its root, so v1 proposers stayed unkeyed after a reorg back (seed 77000233, plan `stored_attester_set_keys_v1_proposers`). An attester set in use now counts as that evidence.
- **Cost:** One round trip for each root that neither a header nor an event confirms, and one per empty slot. An upstream that serves headers by root gets no such request. If the route hangs or fails with 5xx, the root waits for an event.
- **Tests:** The scripts from `block_by_slot_refutes_an_incorrect_root` on in `internal/core/testdata/untested_roots.txt`, `TestBoundaryRootIsReadBySlot`, and the plans `standby_tests_incorrect_roots_by_slot` and `incorrect_roots_follow_a_silent_reorg`.
