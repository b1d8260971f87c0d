# One upstream's wrong rows were used under the right root

- **Found by** a model tester, with real processes. Another had a truncated payload committee believed.
- **Symptom:** Two healthy upstreams answered in 1.5 s. The third answered the hedge at once with a wrong shuffling, and its attestations fired.
- **Cause:** The vote compared only roots. The first response under the root in use was installed, and the other requests were cancelled.
- **Fix:** The upstreams [vote on the rows](../row-votes.md) too.
- **Cost:** With three or more upstreams, one more request for each set, and a round trip at a first start. A reorg waits for two responses, or with two upstreams for the first's, up to 3 s.
- **Limit:** A sole upstream, and the first of two, are trusted (`rows-are-not-compared`).
- **Test:** `internal/core/testdata/row_votes.txt`, and `TestSetsAgreeOnTheValidatorsThatBothDetermine`.
