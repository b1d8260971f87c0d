# A first lookup waited forever for a hung upstream

- **Found by** a model tester.
- **Symptom:** Beside a hung upstream, a healthy one without a stream that rejects validator 0 fired none of 833 duties. Holding a lookup for the vote had introduced this.
- **Cause:** The lookup waited for the hung upstream, which is awaited until some root is known. The healthy one's probe named validator 0 until a lookup was applied.
- **Fix:** While no upstream has a root, a lookup waits at most 3 s.
- **Cost:** Such a lookup can be a fork's, until the vote renews it.
- **Test:** `lookup_is_used_if_a_probe_fails_beside_a_hung_upstream` in `internal/core/testdata/rootless.txt`.
