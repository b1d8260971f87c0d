# Open: the first of two upstreams misses a fork

- **Found by** a model, in a script.
- **Symptom:** For 8 slots after the fork the old offsets apply, and no payload attestation fires.
- **Cause:** The two specs tie, and the first upstream wins until its head lags.
- **Why no fix exists:** In situation A the second upstream is right, and the first imports nothing after the fork. In B the fork was postponed, the second has the old release and follows a chain of its own, and the first sees empty slots. Both give the same specs, heads and events. A needs the new offsets and B the old ones. [B has happened in a test](postponed-fork-excludes-upstream.md), where preferring the fork excluded the healthy upstream. Firing nothing would let the second upstream silence a healthy first.
- **Test:** `TestForkThatTheFirstOfTwoUpstreamsMissesStartsOnTime` is expected to fail.
