# A frozen backend made a newer validator unknown

- **Found by** long seeds, shrunk by a model: 9100666, 9101609, 9105221, 9105521, 9105724, 9105729, 9105768 and 9105921, among others. It was the most common cause of `wrong_answer`.
- **Symptom:** An active validator was `not_assigned` and did not fire, for an epoch or more.
- **Cause:** A lookup names no state, and was dated by its upstream's head. Behind a balancer, a backend that had frozen before the deposit answered the lookup, and a current one the head.
- **Wrong guess:** That the rise of such seeds between two commits was a regression. Each start draws a backend, so any change of the requests' order selects other seeds.
- **Fix:** The rows count at once. An omission waits for 8 requests for the head, for at most 3 s. If those differ by over an epoch, it counts only after 20 lookups in a row.
- **Tried:** Holding the whole lookup for those requests. It delayed a start by their slowest one, and their hedges emptied the retry budget of the first probe.
- **Regression:** A model tester showed that the 8 requests, sent with a start's duty requests, exceeded a limit of 6 concurrent ones, whose `Retry-After` then cost duties. For 1.5 s they now wait while 3 requests are in flight (`requests_for_the_head_after_an_omission_add_no_burst`). A slower upstream still gets the rest at once, and one that takes over 1.5 s can answer them too late.
- **Rejected:** Always repeating the lookup, which can name thousands of keys. Naming a slot in its path, which changes `upstream.Client`.
- **Cost:** 8 requests for the head per epoch while a listed key has no deposit. After a new omission, the queries that cover it are `unresolved` for one more round trip.
- **Open:** The frozen backend can answer the lookup and none of the 8: once in 512 lookups with two evenly used backends, and more often with more backends, or if one of the 8 fails, which ends the check. The node then has the same input as for a key without a deposit (`lookup-from-a-frozen-backend`).
- **Test:** `omission_of_a_frozen_backend_is_not_accepted` and the two scripts after it, and the plan `lookup_beside_a_frozen_backend`.

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
