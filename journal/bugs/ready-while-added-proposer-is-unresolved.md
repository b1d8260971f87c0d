# The node was ready while an added validator's proposal was lost

- **Found by** a model tester.
- **Symptom:** Lookups failed after an addition. The validator's proposal six slots later was lost, and `/readyz` was 200.
- **Cause:** Readiness ignored an added validator until the fence of its attestations ended with the epoch.
- **Fix:** It also counts one lease, a slot plus 3 s, after the fence of its other duties has ended.
- **Tried:** A fixed 6 s after that fence. A slow lookup then made the node unready, although an addition is promised not to. Then a failed request of every upstream; a second model tester showed that a hung, optimistic or foreign one never has any.
- **Cost:** The node is still ready in the first slot that the validator can lose.
- **Test:** `node_is_not_ready_once_an_unresolved_addition_can_cost_a_duty` and the script after it in `internal/core/testdata`. The first had required readiness until the epoch's end.
