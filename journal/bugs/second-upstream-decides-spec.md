# A second upstream's spec overrode a healthy first one

- **Found by** a model tester, and a model that reviewed the code.
- **Symptom:** The second of two upstreams had an earlier Gloas epoch. The first was excluded, and 202 duties of a fork fired. Likewise, the only upstream that answered could change the offsets.
- **Cause:** A tie went to the earlier fork, and only answering upstreams voted.
- **Fix:** A tie goes to the earliest URL that has not lagged in this epoch or the last. All configured upstreams vote on the parameters in effect, each with its last spec.
- **Cost:** A first upstream that misses a real fork looks the same until it is 8 slots behind. For those slots, the old offsets apply and no payload attestation fires. `TestFirstStartAdoptsAForkThatThePreferredUpstreamLacks` required the opposite tie, and now has three upstreams. It reads the spec a slot after the start, because the first two answers tie until the third arrives.
- **Test:** `second_upstream_with_an_earlier_fork_does_not_exclude_the_first` and the two scripts after it in `internal/core/testdata/identity.txt`.
- **Open:** That cost, as the expected failure `TestForkThatTheFirstOfTwoUpstreamsMissesStartsOnTime`.
