# Open: one misrouted response decides the sync committee

- **Found by** a model tester, on real processes.
- **Symptom:** A proxy of the first of two upstreams sent one sync request to another network. Sync duties were `not_assigned`, and none fired.
- **Cause:** The response names no chain, and an empty one has no public key to compare. The genesis that follows comes from the right node.
- **Why it stays:** Asking the second upstream gives two different committees. A healthy first and a faulty second give the same two, and one upstream must not override a healthy first. Repeating each request to the first would cover one misrouted response, but not a proxy that routes by path, and doubles these requests. That was not built.
- **Test:** `misrouted-sync-response`, an expected failure.
