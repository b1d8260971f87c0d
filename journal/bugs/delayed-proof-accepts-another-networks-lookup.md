# A delayed proof accepted another network's lookup

- **Found by** a model tester, on real processes, before any release had the bug.
- **Symptom:** At a first start with three upstreams, one address led to another network for 0.4 s without closing the stream. The node used that network's validator indices, answered proposer queries
  wrongly and lost duties.
- **Cause:** To save a request, the lookup's proof of the chain waited up to 3 s for that of another input. A proof misses any switch that ends before it, so the delay widened that window from one round trip.
- **Fix:** The proof is requested at once again. The [other changes of the start](../start-and-reorg-time.md) depended on that delay, and were reverted with it.
- **Cost:** The median start of 100 nodes in virtual time returns from 1,150 to 1,265 ms.
- **Test:** `lookup_is_proven_at_once_although_no_root_has_arrived` in `internal/core/testdata/start_requests.txt`.
