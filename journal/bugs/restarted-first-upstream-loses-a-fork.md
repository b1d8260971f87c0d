# After its restart, the first upstream lost the tie on a fork

- **Found by** a model tester.
- **Symptom:** A second upstream that had missed the fork took it back, and 136 duties of its branch fired. The rule for ties on the spec had introduced this.
- **Cause:** One old head demoted an upstream for two epochs. The guard for a fork that has had a block applied only if no voter knew that fork.
- **Fix:** Two heads less than 8 slots apart, of which the last is current, end the demotion. Only a majority of the configured upstreams takes back such a fork.
- **Cost:** A first upstream on a fork of its own wins the tie again after two close blocks, unless the other fork has had a block.
- **Test:** `first_upstream_that_has_caught_up_wins_the_tie_on_a_fork` and the script after it in `internal/core/testdata/identity.txt`.
