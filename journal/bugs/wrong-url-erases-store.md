# One start with a wrong URL erased the store

- **Found by** a model tester, and seed 2005364.
- **Symptom:** A node whose fallback was down never confirmed its chain. One start with a sole URL of another chain deleted every record and bound the store to that chain. In the seed, the first of three upstreams had another genesis and the third a wrong slot duration, so the first's duties fired.
- **Cause:** One of one counted as a majority, a replacement was a wipe, and the vote compared genesis and slot parameters together.
- **Fix:** The genesis has a vote of its own. A store's genesis time never changes. Its validators root changes only for a majority of at least two, if no majority has confirmed it, and the records stay. A store without a spec keeps its genesis.
- **Tried:** Waiting for a majority without a timeout was rejected: a first start with two of three upstreams down would fire nothing.
- **Cost:** A first start without `--network` and without a majority can take a chain with another genesis time for good. The node exits with that cause once the majority answers. A wrong majority at a first start cannot be told from a right one that is later replaced by a wrong one.
- **Test:** `sole_upstream_of_another_chain_does_not_replace_an_unconfirmed_chain` and the three scripts after it in `internal/core/testdata/identity.txt`; `TestMajorityReplacesAnUnconfirmedChainAndKeepsItsRecords`.
- **Open:** The store therefore keeps the chain of a first start with only wrong upstreams. `TestWrongChainOfAFirstStartEndsWhenTheUpstreamIsCorrected` is an expected failure.
