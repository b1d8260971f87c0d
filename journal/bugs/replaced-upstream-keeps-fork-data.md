# A replaced upstream's sync committee stayed in use

- **Found by** a model tester.
- **Symptom:** A sole upstream on a deep fork was replaced by a reload or a restart. The fork's committee fired until the end of the next epoch.
- **Cause:** The committee stayed confirmed, and its voters were forgotten, so none could be outvoted.
- **Fix:** If the voters are unknown, a change of the attestations' root reopens the vote. They also count as unknown after a stream has closed, as when a node is repaired in place.
- **Failed attempt:** Reopening it after every such reorg raised a fleet's p99 from under 3.75 s to 4.2 s.
- **Cost:** One more request per voter at the first deep reorg after a start, a reload or a reconnect. A node without a stream that is repaired in place is not noticed.
- **Test:** `sync_committee_is_requested_again_after_its_branch_is_replaced` in `internal/core/testdata/contradictions.txt`.
- **Later:** Another model tester kept the fork's committee with the first upstream down, so that the vote stayed open. An upstream whose stream closes now votes again in such a vote too, at one request per close.
- **Later:** [A reorg without a closed stream](sync-committee-of-a-deep-fork.md).
