# An upstream that had missed a fork made its duties `not_assigned`

- **Found by** a model, with the simulator's check of convergence.
- **Symptom:** The first upstream announced Gloas and went down. The second did not know the fork, and queries denied the payload attestations of its first epoch.
- **Cause:** The only voter may [postpone a fork](postponed-fork-excludes-upstream.md) that has had no block, and a type without a fork has no duty.
- **Fix:** The node cannot tell that from a postponement, so those queries are `unresolved` while the fork would win with the absent upstreams' last specs.
- **Cost:** After a real postponement they stay so until the first upstream returns or is removed. The payload attestations of a real fork are still lost until then.
- **Test:** `duties_of_a_fork_that_only_the_unreachable_first_upstream_knows_are_unresolved` in `internal/core/testdata/forks.txt`, and the plan `fork_becomes_known_inside_its_epoch`.
