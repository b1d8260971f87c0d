# Repeated fetches hid the head of an upstream

- **Found by** a model tester.
- **Symptom:** An upstream without a stream omitted one attester. It got no probe for a minute, counted as frozen, and a fork won.
- **Cause:** Each refetch renewed the lease, but showed no head.
- **Fix:** A duty response renews a lease only as far as the view's head is dated.
- **Cost:** The usual probes.
- **Test:** `repeated_fetches_do_not_replace_the_probes` in `internal/core/testdata/recovery.txt`.
