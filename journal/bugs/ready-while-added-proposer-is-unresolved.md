# The node was ready while an added validator's proposal was lost

- **Found by** a model tester.
- **Symptom:** Lookups failed after an addition. The validator's proposal six slots later was lost, and `/readyz` was 200.
- **Cause:** Readiness ignored an added validator until the fence of its attestations ended with the epoch.
- **Fix:** It also counts once the fence of its other duties has ended, and each upstream has failed a request since.
- **Tried:** A fixed 6 s after that fence. A slow lookup then made the node unready, although an addition is promised not to.
- **Cost:** None.
- **Test:** `node_is_not_ready_once_an_unresolved_addition_can_cost_a_duty` in `internal/core/testdata`. It had required readiness until the epoch's end.
