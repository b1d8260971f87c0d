# A lease outlasted a silent reorg to a lower head

- **Found by** seeds 141020063 and 141020103.
- **Symptom:** All streams were silent in a reorg to a lower head. One upstream named the new root for 12 s while the others' leases verified the orphan. In the other seed, a frozen first of four kept its orphan against three that had returned to an ancestor.
- **Cause:** A root that does not fit the last known head counts as a lagging backend's, which ends no lease, even after its header has shown a sibling of the root in use. And a head that had moved back was only checked if no upstream confirmed the root.
- **Fix:** Such a header ends the other leases, once per root. The check also runs while under half of the upstreams confirm the root.
- **Cost:** A round of probes for each root of a balancer's backend on an orphan. Seed 141020103 still loses firings while the check runs.
- **Tests:** `sibling_of_the_root_ends_the_other_leases` in `internal/core/testdata/recovery.txt`, and the plan `majority_silently_leaves_a_frozen_first`.
