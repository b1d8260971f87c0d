# Open: the first of two upstreams misses a fork

- **Found by** a model, in a script.
- **Symptom:** For 8 slots after the fork the old offsets apply, and no payload attestation fires.
- **Cause:** The two specs tie, and the first upstream wins until its head lags.
- **Why no fix exists:** In situation A the second upstream is right, and the first imports nothing after the fork. In B the fork was postponed, the second has the old release and follows a chain of its own, and the first sees empty slots. Both give the same specs, heads and events. A needs the new offsets and B the old ones. [B has happened in a test](postponed-fork-excludes-upstream.md), where preferring the fork excluded the healthy upstream. Firing nothing would let the second upstream silence a healthy first.
- **Failed attempt:** An upstream lost the tie while it had no block of the fork's epoch and the other had one. That fixed A. In B, one empty slot then excluded the healthy first upstream as `other_chain`.
- **Cost:** None; nothing has changed.
- **Test:** `TestForkThatTheFirstOfTwoUpstreamsMissesStartsOnTime` is A, and is expected to fail. `postponed_fork_does_not_start_in_empty_slots_of_the_first_upstream` is B.
